# Long tiles: where to start from

One tile size, level 2 by 4 days, does not suit long, coarse series. A century of monthly 2° fields makes 169,000 pieces of half a kilobyte, which take four times their compressed files.
Its anomalies take 24 s, where xarray takes 0.7. With a whole federation on larger tiles, the same code took 0.83 of the files and 1.1 s. The aim is to give each dataset a size of its own.

The track's folders are `core/model` (`tile`), the catalog's `placement` and `state`, and the node's `ingest`, `maintenance`, `data` and `query`. **No product code exists yet.**
The prototype is `prototypes/long-tiles` at commit 160efc06, in git history only.

## Decisions

1. **Three sizes, not five:** the base, level 0 by 64 days, and level 0 by 1,024 days. Long tiles split only in space.
2. **Scan by the longest tiles that the job reads,** and gather into them what the smaller tiles own. The first design took the finest and cut the long pieces, which was 1.5 to 7 times as slow as today.
3. **Stay at the base tiles only where their dataset is the heavier side.** A long partner is then handed over uncut. Only a long *driver* is ever cut.
4. **What is kept is pages, in `SitePieces`,** for long, base and placed timeless tiles alike. No cut copy is stored, so nothing new is swept or repaired.

## How it was measured

The prototype uses release 0.3.0's cutter, pieces, `PieceSplitter`, `ChunkScan` and `ChunkMerge`, in one thread, with pieces in memory. The fields are synthetic and global: smooth, with noise and missing land.
Long pieces have differences, and base pieces do not. Times are processor time, as medians of three or five rounds with the rivals in turn, **on 32 cores under a load of about 130.** Trust no difference under 25%.

**No node ran, so no time includes the network, the catalog or a scan's request.** That flatters today's many small tiles, and also every first join. Bytes are the distinct 16 KiB pages that
scans really read, summed over the nodes that lack the piece, in a model of one site with two holders a tile. A repeat would move none, if they fit the cache. No swath, point grid, split tile or stage was tried.

## Joins of two sizes

The job is a 2° map of the mean difference, joined by `cell`. *Fine* is 6-hourly 0.5° over 64 days (122 MB), and *old* is daily 2° over 256 days (12 MB); both have base tiles.
*Daily* is 1.5° by 64 days (2.6 MB for each 64). *Monthly* is 2° by 16,384 days. The mask is 0.25°, and counted as placed. Each pair is the first join, then a repeat, over the same with base tiles alone.

| driver, partner | today, ms | cut as it is read | cuts stored | driver's tiles, partner uncut | partner's tiles, driver gathered |
|---|---|---|---|---|---|
| daily, old | 381 | 4.4; 4.5 | 4.8; 0.9 | **0.5; 0.6** | |
| old, daily | 437 | 7.4; 6.8 | 4.5; 1.0 | 2.3; 3.3 | **0.5; 0.5** |
| old, monthly | 301 | | | 3.0; 3.1 | **0.4; 0.4** |
| daily, monthly | 399 | | | 0.2; 0.2 | **0.2; 0.2** |
| daily, mask | 718 | 2.8; 3.1 | 3.0; 0.8 | **0.3; 0.3** | |
| fine, daily | 576 | 2.2; 2.3 | 1.7; 0.9 | **1.3; 1.4** | 0.9; 0.9 |
| fine, monthly | 548 | 1.5; 1.5 | 1.4; 0.8 | **1.2; 1.1** | |
| daily, fine | 162 | **3.4; 3.9** | 3.4; 1.1 | 0.8; 1.0 | |

Bold is what decisions 2 and 3 choose on a small site. A row's columns come from up to three runs, each with its own control.

| MB moved by the first join, on 5; 60 nodes | today | scanned by base tiles | scanned by long tiles |
|---|---|---|---|
| daily, old | 0 | 30; 458 | 19; 32 |
| old, daily | 0 | 30; 458 | 7; 11 |
| daily, mask | 1; 15 | 32; 473 | 1; 4 |
| fine, daily | 0 | 8; 115 | 72; 113 |
| fine, monthly | 20; 85 | 3; 61 | |
| daily, fine | 0 | 8; 111 | 97; 155 |

**Every road gave today's bits,** and its counts of scanned and unmatched cells. So did the two uncut roads for `nearest` and `radius`, at 200 km and a day.
Gathering too few neighbours on purpose changed the bits of `radius`, but not of `nearest`, so test with `radius`.

- **A wrong guess:** the lighter side is not always the cheaper to move. A long tile covers 256 base tiles, so nearly every node of a site fetches it. Gathering moves a base piece about once.
  Compare the base side's bytes with the long side's **times the nodes that would read it.** A mask should never choose the tiling, unless `HeavyPartners` finds it heavy.
- A base tile opens a block of up to 32 steps to use four. With differences it expands the block each time: without them, *fine, daily* uncut took 1.05 of today, and *old, daily* 1.3 to 1.6.
- Stored cuts are about as quick as today on a repeat, and small (4.5 MB for *fine, daily*). They lose on the first join, and would be a second mechanism.

**The aim is that no repeat is slower than today, and no first join twice as slow. As chosen, *fine, daily* and *daily, fine* miss it, and *fine, monthly* is within the noise.** Gathering meets it in processor time where it was tried, but moves the heavy side.
So first time gathering on real nodes: if 100 MB a site costs little beside the scan, widen its use. Then try a cache of opened blocks, and format 5, where any step is found by arithmetic.
If those fail, keep cut *blocks* in the same cache as pages.

## Sizes

Each pair is the MB of one copy, then the milliseconds of a mean map. Differences alone save 21 to 22% of the daily and monthly series, so they are most of the finer grids' gain in bytes.

| series | base | level 1, 16 d | level 0, 64 d | 256 d | 1,024 d | 16,384 d |
|---|---|---|---|---|---|---|
| Monthly 2°, 512 steps | 55.3; 930 | | 18.2; 115 | 13.7; 44 | **12.7; 30** | 12.3; 23 |
| Daily 1.5°, 256 days | 18.2; 179 | 11.8; 46 | **10.3; 25** | | 10.3; 23 | |
| 6-hourly 1°, 64 days | 34.9; 72 | 24.4; 34 | **22.4; 33** | | | |
| 6-hourly 0.5°, 64 days | **122; 129** | 90; 140 | 86; 104 | | | |
| Daily 0.25°, 64 days | **107; 104** | 86; 91 | 84; 56 | | | |

- **Level 1 by 16 days goes.** It beats level 0 nowhere, and on the two finer grids it is hardly quicker than the base.
- **16,384 days goes.** It saves 3% of the bytes, and leaves a century in 24 to 32 tiles, which a large site cannot share out.
- **One long size is not enough.** At 64 days, months take 43% more bytes. At 256 they take 11% more than at 16,384, which would make the 0.83 of the files about 0.92, and 6-hourly tiles would have 11 MB.

The rule: take 1,024 days if steps are over four days apart, and otherwise 64. If the fullest tile would then have over 8 million values, take the next smaller size. Pieces of 8.3 million had 12 MB, and the limit is 16 MiB.
Swaths, and hourly or unknown steps, keep the base. So all coarse daily and 6-hourly series share holders, and so do all monthly ones. The threshold is reasoned, not tuned.
**Regional daily series were measured only at 1,024 days** (0.82 of their files); measure them at 64. Measure annual steps too.

## One mechanism

Today's code for placed timeless tiles is most of it. A timeless tile is one more size, whose period is all time.

- `TileInputLoader.fromTimeless` already takes from each leaf in reach what that owns. Make it do so for any dataset, by that dataset's tiles and buckets. If one piece contains the scanned tile and its halo covers the reach, take that piece uncut, and drop the patches out of reach. A gathered partner needs no halo and no supplement.
- `SiteReads.mayRead` becomes "this node does not hold it, and the job mixes sizes or the tile is placed". `SitePieces.keep` must put all such pages on disk; now it keeps only timeless ones. Its budget stays. Its `doubt` clears the whole disk cache, which will then cost more.
- `HeavyPartners` becomes the one choice of the tiling to scan by, from the bytes above.
- Gathering opens 256 base pieces or more, each by a call of its own today. `ReadPages` must take many keys. Bound a scan's heap by gathering a few buckets at a time, which the prototype does not.
- **A trap:** `baseOf` is to tell a tile's size from its period's length. But `HeavyPartners.partsOf` and `TileInputLoader.endingAtStart` make tiles with shortened periods, which would pass for base tiles. Such a part must carry the stored tile that it came from.

## The agreement with the row engine

It is in [that track's note](row-engine-track.md), and nothing here departs from it. Sizes are chosen for pieces and placement alone. A long tile's steps go in even runs of up to 32, the same for all patches, also after compaction.
Cuts go through `PieceSplitter` and `Layer`; decision 3 makes them rare, which helps, since format 5 must encode again to cut. Fewer bytes are asked for by a flag to the writer. Today that is a property of the whole JVM, `trixel.differences`.
That track owns `core/piece` and the node's compaction, so ask it for the flag and the runs.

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

## The next parts

First land, alone and with every dataset still at the base size: `TileSizes`, the field in `Dataset` and its messages behind a format that is still open, and the three new accessors. Then three can work apart.

| lane | owns | in order |
|---|---|---|
| **A: placement** | The catalog's `placement` and `state`; the node's `maintenance`, but for compaction; `testing/simulation` | 1. `MixedSizes`, with race 1. 2. The map, sweeping and repair. 3. Splits, with race 4. 4. The other races, as B and C land. |
| **B: loading** | `core/ingest`, the node's `ingest` and `admin`, both clients, `docs/datasets.md` | 1. The option that pins a size, and `dataset show`. 2. Ingests and saves. 3. A feed that compacts like a bulk load: see `SizeTieredPolicy`'s 8 MiB. 4. Stored bytes over the files' bytes. 5. The automatic choice, **last of all lanes.** |
| **C: jobs** | The node's `query`, `data` and `export`; `core/job`; the random jobs | 1. Jobs of one long size. 2. Gathering, timed on nodes. 3. The choice of tiling. 4. Stages and running values. 5. Mixed sizes in the chaos runs and the promise check. |

Moving an existing dataset to a new size is not designed. A size for each batch would allow it as a compaction, but then one dataset mixes sizes. Until that is settled, users must load it again.
