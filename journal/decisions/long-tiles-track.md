# Long tiles: where to start from

One tile size, level 2 by 4 days, does not suit long, coarse series. A century of monthly 2° fields makes 169,000 pieces of half a kilobyte, which take four times their compressed files.
Its anomalies take 24 s, where xarray takes 0.7. With a whole federation on larger tiles, the same code took 0.83 of the files and 1.1 s. The aim is to give each dataset a size of its own.

The track's folders are `core/model` (`tile`), the catalog's `placement` and `state`, and the node's `ingest`, `maintenance`, `data` and `query`. **No product code exists yet.**

## The files that must take a dataset's tiling

This list comes from searching for `tiling`, `baseOf` and `bucketMillis`; not every file was read. **Delete `TileMap.tiling()`, `Federation.tiling()` and `JobPlan.tiling()` first,** so that the compiler finds each use.
Give back three things with different names: `TileSizes.baseOf(tile)`, which needs no dataset; `TileSizes.of(dataset)`; and the tiling that a job scans by.

| needs | files |
|---|---|
| Only the size of a tile in hand | Catalog: `TileMap`, `SplitIndex`, `TileMapCommands`, `CompactionRegistry`, `LoadedBatch`. Node: `StrayPieces`, `PieceSweeper`, `CompactedPieceBuilder`, `ChildPlacement`, `SplitLimits`, `SplitEstimator`, `SplitProposer`, `TileLoadReporter`, `TileMapService`. |
| The dataset's, to write or check | Core: `IngestPipeline`, `PieceCutter`, `SwathCutter`, `HaloRule`, `HaloCost`, `PieceVerifier`, `TimeCheck`, `OwnedTimes`, `IngestUnit.Step.isLong`. Catalog: `ManifestCheck`, `BatchSearches`, `BucketStatisticsRecord`. Node: `BatchVerifier`, `BulkIngestService`, `StreamingIngestService`, `IngestServices`, `LeafParcels`. Clients: `DatasetLayout`, `IngestFiles`, and Python's `bulk_upload.py`, by `bucket_millis` in `datasets.proto` and `ingest.proto`. |
| The dataset's, to derive or repair | `PieceSplitter`, `PatchCutter`, `HaloSupplements`, `HaloExchange`, `ExactHalos`, `HaloWidening`, `ExpectedPieces`, `NeedlessLosses`, `PieceFetcher`, `CompactionBacklog`, `ExcerptExchange`. |
| The scan's | `Job.chunks`, `Grouping`, `ChunkList`, `JobPlanner`, `RunningOrder`, `RemoteScans`, `SiteAffinity`, `StageTiles`, `StageChunksRead`, `StagePages`. |
| **Both, so read each line** | `JobPlan`, `TileInputLoader`, `HeavyPartners`, `TrixelSummaryService`, `OneSitePolicy`, `CostEstimate`, `CrossSiteEstimator`. |

The configuration (`NodeConfig`, `ClusterSpec`, `CatalogNodeContext`, `MemberRegistry`, `AdminServices`) keeps the base size. It may be other than the default, so define the long sizes as multiples of it.

## The eight races, as schedules

Add `scenario/MixedSizes.java` to `testing/simulation`, after the pattern of `TimelessSplits`, and aim with `Ambush`. Every schedule has a long dataset L, a base dataset B and a placed mask,
on a bucket **where both sizes start together** and on one where they do not. The oracles are the usual ones: exact answers, `DiskAudit`, and `Wiretap` for cells on links.
Each row names a fault to plant, which the schedule must catch before it is trusted. None has been run.

| race | schedule | must hold | plant |
|---|---|---|---|
| 1. Sweeping | Back the catalog up. Move L's slot, or split its tile. Restore the catalog, wipe the holders that its old map names, and sweep. Again with L compacted between, so that the heir's footprint decides. | The last copy stays, is listed as hinted, and is repaired from. | Base-size `baseOf` in `StrayPieces.listAsHinted`, which then says `ENOUGH`; and in `PieceSweeper`'s heir. |
| 2. A split or move in a scan | B joins L. Hold the second `ReadPages`, switch a split of L's tile, sweep the parent, and let go. Then the other way round, and with a move. | No partner is seen twice or missed. The tile is done again or finishes on one map. | Today's `SiteReads.map()`, which gives the newest map at each call. Fix one map in its constructor. |
| 3. Compaction between reads | Feed L by days. Keep pages of a join, compact, and have the two holders build different bytes. Kill the first between two reads. Repeat at the old snapshot. | The same bits. No page of one copy is used with another's. | Drop `copy::equals` in `SitePieces.fetch`. |
| 4. Two sizes start together | Load and split L's tile and B's first bucket in one round, with a leader's death between proposal and switch. Restart from a checkpoint. | Each split touches one size. Reported bytes add up to the disks'. Every node has the same map. | Key by the period's start, as `ChildPlacement`, `SplitProposer`, `TileLoadReporter` and `bucket_bytes` in `map.proto` do. `SplitIndex.all` also sorts by the start alone. |
| 5. Sizes survive at different sites | Lose site A, both of L's holders at B, and, beyond the promise, both of B's holders at C. Then with four sites, where the two slots share only two. Heal one node. | Within the promise, the job finishes. Beyond it, it waits or fails clearly. No cell crosses a link. | Let `SitePieces.sources` take any site. |
| 6. A halo widens | Widen L's halo in a `nearest` join from B. Kill the gatherer, and split a neighbour. Swap L and B. | Each partner once. A supplement's key has the partner's tile. | Key the supplement by the scanned tile. |
| 7. Made again at another size | Hold an ingest's commit. Drop its dataset, and create the name at another size. Let go. Do so for bulk ingests and saves too, and for `dataset restore`. | It is refused whole, and its pieces are swept. | Skip the size in `ManifestCheck`. |
| 8. An older node | Before the upgrade is final, create a coarse dataset, and pin a size. Finalize with a node cut off, and load L. That node returns, from an old disk too, and sweeps. An older client ingests into L. | Before: base size, and the pin is refused. After: nothing of L is released, and the client's pieces are right or refused. | Leave the size out of the format gate. |
