# Reshaping the code, and the old names

## The problem

Outside readers found the design sound and its language opaque. Textbook mechanisms had invented names, 84 of the 118 classes in `node` had names of one word, 30 names were used
twice or more, and much Javadoc was too terse to follow. Product and test harnesses stood in one row of folders, and the command line depended on the benchmarks.

## What we did

First the moves, then the class names, then the words, each in a commit of its own and by a script that used javac's symbols. Then we read every class, and rewrote its opening
Javadoc. Tests now hold the result: no package cycles, no name twice, no product code that depends on `testing`, and no document that names a class which does not exist.

| choice | instead of | why |
|---|---|---|
| We kept *parcel*, *seal*, *seat*, *slot*, *merger* and *sweep*, and defined them in [the glossary](../../docs/reference/glossary.md). | Renaming them | The field's words for the first two, *batch* and *receipt*, mean other things here. The rest are plain, or are in commands and settings. |
| We kept `--json` keys, settings, file names and the clients' calls. | Renaming everything alike | Scripts and stored data depend on them. So `node.may-found` is still the bootstrap permit. |
| `tools/synthetic` is part of the product. | Leaving it with the benchmarks | The launcher's training run needs sample data, and a node's start depends on what that run exercises. |
| A node still has `formats` on its class path. | A class path of its own | Its AOT cache is recorded in a JVM that also runs the client's commands. |
| No interface for redundancy | One policy for where to write, what is safe and where to rebuild from | Each of the three already has one home: `TileMap`, `CopyRule` and `PieceSources`. An interface would only forward, and could not hide what parity would change: the meaning of a piece, a receipt and a local scan. |
| The Vector API still loads through a JDK internal. | `--add-modules` | [It would nearly double the cost of a node's start.](vector-module.md) |

## Before and after

| | bae3845 | 216db1a |
|---|---|---|
| The main job on one node with 8 cores, M cells/s a core; three runs each, in turn | 1,133, 1,331, 1,173 | 1,287, 1,247, 1,192 |
| The same on 3 sites with delays, s; four runs each, in turn, on another machine | 0.088, 0.160, 0.085, 0.210 | 0.160, 0.137, 0.209, 0.136 |
| Java test methods; Python test functions | 791; 336 | 822; 341 |
| A whole run, with the real files | | 1,420 Java cases, with only the simulation's opt-in replay skipped; 601 Python cases, none skipped |

The runs with delays vary twofold within each commit, probably with the round trip to the catalog's leader, so they show little. `./trixel test fast` takes 93 s on 16 cores after an edit in `node`, and 128 s if all must be compiled.
On 32 cores it took 69 s with nothing to compile, and **181 s** once, as the first run after other builds. So it keeps to two minutes only when little must be compiled.

## What it found

- **`LogFuzzTest` could not start**, since a kind of command had been added without a sample. No full run had been made since.
- `StripTotals` would have summed squares inexactly for an aggregate that needs squares but no sum. None does yet. `FastPathPartsTest` now tries every set of parts on every fast path.
- Four sets of vector loops could deadlock in class initialisation, though only under a setting for tests.
- NullAway's 330 warnings showed no bug.

## The independent reader

A reader who had only the class names, their opening Javadoc and the documents followed a job and an ingest, and could say what every class on the way does. They followed a repair from
`RepairService` on, but had to guess how a wiped node gets there. They also found ten contradictions, the worst being the order of a job's admission, and a dozen words with two senses.
We mended the chain and the contradictions, and renamed six more classes. The second senses are now in the glossary, rather than renamed away.

A second reader, given the mended text, followed all three and could say what every class does. They still guessed at a few links, such as who calls `ExpectedPiecePages` and who starts `JobLeaseRenewer`.

## What went wrong

**Names in strings do not follow a rename.** The simulation's `Rewriter` silently stopped rewriting two classes, which cost it its determinism, and `bench peers` would have started a class that no longer
existed. Tests now check both. Replacing words blindly also renamed a client of the chaos workload, whose name seeds its random numbers, and turned the attribute `Units` in a document into a class's new name.
We undid both.

## Old words

| was | is |
|---|---|
| entry node | coordinator |
| stand-in; loan; hand-back | handoff node; hinted copy; hinted handoff |
| bar | abort |
| rim | halo supplement |
| steward; upkeep | maintenance controller; maintenance |
| founding; founder | bootstrap; initial member |
| roll; standing | member registry; member settings |
| caretaker; duty; gap; survey; refill | repair service; expected piece; missing piece; anti-entropy scan; re-replication, or rebuilding |
| heat; weighing; division | load; estimating a split; split shape |
| outline | bucket statistics |
| merge, of batches | compaction |
| haul | paced call |
| head start; pace; spill; race | speculative start; straggler detection; site offload; hedged request |
| twin | site peer, of a node; scalar fallback, of a loop; general path, of a scanner |
| in `compute`: slot; member; sweep; question | group index; local group; brute-force search; quantile query |
| rehearsal; start-up cache | warm-up, or training run; AOT cache |
| patience; damage | timeout; corruption |
| `MOST_X`, `LARGEST_X`, `LONGEST_X`; `FEWEST_X`, `LEAST_X`, `SHORTEST_X` | `MAX_X`; `MIN_X` |
| the calls `Vouch`, `Prove`, `Heat`, `Weigh`, `Build`, `Haul` | `GiveReceipts`, `ProveCompleteness`, `ReportLoad`, `EstimateSplit`, `BuildCompacted`, `PacedCall` |

## Old folders

| was | is |
|---|---|
| `mesh`, `model`, `job`, `compute`, `protocol`, `ingest` | the same, in `core` |
| `storage` | `core/piece` and `server/disk` |
| `catalog`, `node` | the same, in `server` |
| `client`, `formats` | `clients/java`, `clients/formats` |
| `cli`, `cluster` | the same, in `tools` |
| `simulation`, `reference`, `chaos`, `bench` | the same, in `testing` |
| `tests`, `testing` | `testing/e2e`, `testing/support` |
| in `node`: `job`, `plan`, `scan` | `query.coordinator` and `query.merge`, `query.plan`, `query.scan` |
| `repair`; `sweep` and `collect`; `compact`; `balance`; `split` and `heat` | in `maintenance`: `repair`; `gc`; `compaction`; `rebalance`; `split` |
| `net`, `net.limit`, `net.link`, `work` | `rpc`, `rpc.admission`, `wan`, `scheduler` |

## Old classes

A test is named after its class, and followed it.

| old package | old name → new name |
|---|---|
| `bench.catalog` | `Feed` → `DatasetFeed`, `History` → `CatalogHistory`, `Planning` → `PlanningTimer` |
| `bench.check` | `Answer` → `JobAnswer`, `Checker` → `AnswerChecker`, `Python` → `PythonScripts`, `Sample` → `ResultSample`, `Verdict` → `CheckVerdict`, `Window` → `CheckWindow`, `Windows` → `CheckWindows` |
| `bench.compaction` | `HourlyYear` → `CompactionBenchmark`, `Scans` → `ScanComparison` |
| `bench.links` | `Phase` → `LinkPhase` |
| `bench.load` | `Loader` → `ArchiveLoader` |
| `bench.peers` | `Export` → `GridExport` |
| `bench.query` | `Kind` → `QueryKind`, `Queries` → `QueryGenerator`, `Query` → `BenchQuery`, `Sizes` → `JobSizes` |
| `bench.run` | `Attempt` → `TimedRequest`, `Growth` → `GrowthBenchmark`, `Mix` → `MixDriver` |
| `bench.scan` | `SwathTraffic` → `SwathMixBenchmark` |
| `bench.setup` | `Clients` → `ClientPool`, `Part` → `DriverPart` |
| `bench.skew` | `Runner` → `SkewJobRunner`, `SkewRun` → `SkewBenchmark` |
| `bench.synthetic` | `Archive` → `SyntheticArchive`, `Field` → `SyntheticField`, `Flow` → `MovingTexture`, `Product` → `SyntheticProduct`, `Stretch` → `RowRange`, `Track` → `ScannerTrack` |
| `bench.tail` | `Phase` → `TailPhase`, `Tail` → `TailBenchmark`, `Trouble` → `InjectedFault` |
| `catalog` | `Background` → `CatalogThreads`, `LoneCatalog` → `UnreplicatedCatalog`, `Outline` → `BucketStatistics`, `Reshaping` → `TileMapWriter` |
| `catalog.membership` | `Founder` → `CatalogBootstrap`, `FoundingPermit` → `BootstrapPermit`, `Membership` → `MembershipManager`, `Reseating` → `ReconfigurationPlanner`, `SeatChange` → `PendingReconfiguration`, `Seating` → `VoterAssignment`, `Stragglers` → `LaggingVoterMonitor`, `VoterKeeper` → `VoterSupervisor`, `Watchdog` → `StuckLogWatchdog` |
| `catalog.peer` | `Configured` → `SeedMembers`, `Follower` → `LogLearner`, `Identity` → `NodeIdentity`, `LocalNode` → `CatalogNodeContext`, `Peers` → `CatalogPeerClient`, `ProposalLanes` → `ProposalAdmission`, `SharedWrites` → `JobWriteBatcher`, `Writer` → `CommandWriter` |
| `catalog.placement` | `FirstHolders` → `InitialPlacement`, `Seat` → `VoterSeat`, `Split` → `TileSplit`, `Splits` → `SplitIndex`, `Splitting` → `SplitSettings`, `Voters` → `InitialVoters` |
| `catalog.raft` | `Backtrack` → `FastLogBacktracking`, `Checkpoint` → `RaftCheckpoint`, `PreVoteMemory` → `PreVoteCache`, `Reconnector` → `StaleConnectionReset`, `Replay` → `LogReplay`, `ReplicaFeeder` → `RatisStateMachine`, `Retention` → `LogRetention`, `Turnstile` → `SerialRpcInterceptor`, `Voter` → `RaftVoter` |
| `catalog.rebalance` | `Chooser` → `HolderChooser`, `Draft` → `SlotTableDraft`, `Rebalancing` → `RebalancePlanner`, `Round` → `RebalanceRound`, `Shares` → `TargetShares` |
| `catalog.state` | `Batches` → `BatchRemoval`, `Compactions` → `CompactionRegistry`, `Custody` → `IngestRegistry`, `Datasets` → `DatasetCommands`, `Disks` → `DiskTable`, `Dropped` → `DroppedDatasets`, `Drops` → `DropTable`, `Enrolment` → `MemberWriter`, `Fingerprints` → `RequestFingerprints`, `Format` → `StateFormat`, `Garbage` → `GarbageCollection`, `Horizon` → `VersionHorizon`, `Jobs` → `JobCommands`, `Keeping` → `RetentionRegistry`, `Leases` → `LeaseCommands`, `MapChanges` → `TileMapCommands`, `MergeGuard` → `CompactionReadGuard`, `MergedRecord` → `CompactedRecord`, `Merging` → `CompactionCommands`, `Outlines` → `BucketStatisticsTable`, `Proofs` → `CompletenessProofs`, `Proposals` → `ProposalCodec`, `Refusals` → `RefusalTable`, `Replica` → `CatalogReplica`, `Roll` → `MemberRegistry`, `RollRules` → `MemberCommands`, `Rules` → `CatalogStateMachine`, `StandIns` → `HintedCopyCommands`, `StoredMap` → `TileMapTable`, `Table` → `CatalogTable`, `Transition` → `StateTransition`, `Units` → `CommitCommands`, `Waste` → `DeadSpaceIndex` |
| `catalog.store` | `Changes` → `PendingWrites`, `Key` → `StoreKey`, `Store` → `KeyValueStore`, `Transfer` → `StoreTransfer` |
| `cli` | `ClientRehearsal` → `ClientTrainingRun`, `NodeRehearsal` → `NodeTrainingRun`, `Rehearsal` → `TrainingRun` |
| `cli.bench` | `CatalogCommand` → `CatalogBenchCommand`, `CompactionBench` → `CompactionBenchCommand`, `Wording` → `BenchReportText` |
| `cli.command` | `Context` → `CommandContext` |
| `cli.dataset` | `DatasetRequest` → `NamedDatasetCommand` |
| `cli.federation` | `ClusterGrowth` → `ClusterMemberCommands` |
| `cli.terminal` | `Human` → `HumanFormat` |
| `client` | `Download` → `ResultDownload`, `DrainWatch` → `DrainProgress`, `Ingest` → `IngestAttempts`, `Members` → `MembersClient`, `Neighbours` → `ParcelRoundRobin`, `Nodes` → `FailoverNodes`, `WatchedSource` → `ProgressReportingSource` |
| `cluster` | `Newcomers` → `NewNodeSetup`, `Processes` → `ClusterProcesses`, `Roster` → `ClusterState`, `Setup` → `ClusterSetup`, `Startup` → `StartupMonitor` |
| `cluster.link` | `Cut` → `LinkCut`, `Link` → `EmulatedLink`, `Pipe` → `EmulatedPipe`, `Routes` → `EmulatorRoutes`, `Traffic` → `LinkTraffic`, `Wan` → `WanSpec` |
| `cluster.process` | `Concurrently` → `TaskGroup`, `Daemon` → `DaemonProcess`, `Ports` → `PortAllocator` |
| `compute.cell` | `Footprint` → `PatchFootprint`, `Link` → `CellLink`, `Segment` → `ColumnSegment`, `Stretcher` → `PartnerUpsampler` |
| `compute.dense` | `Bands` → `RowBands`, `StripRehearsal` → `StripWarmUp`, `Strips` → `CellStrips`, `Window` → `MantissaRange` |
| `compute.eval` | `Dependencies` → `ExpressionInputs`, `Entries` → `EntryEvaluator`, `Formula` → `LoopGenerator`, `Fusion` → `FusedInstruction`, `LayerTest` → `LayerCondition`, `Program` → `ExpressionProgram`, `Threshold` → `ThresholdCondition`, `Vectors` → `ArrayOperators` |
| `compute.exact` | `Dyadic` → `DyadicRational` |
| `compute.grid` | `Batch` → `CellBatch`, `Classes` → `CellClasses`, `Collector` → `GridCollector`, `Filter` → `GridFilter`, `GridAxes` → `RectangleAxes`, `GridPlacement` → `GridGrouping`, `Schedule` → `StepMatches` |
| `compute.match` | `Matcher` → `JoinMatcher`, `Matchers` → `JoinMatchers` |
| `compute.match.grid` | `Neighbourhoods` → `NeighbourhoodFinder`, `Stack` → `PositionStack`, `Windows` → `WindowRuns` |
| `compute.match.reduce` | `Items` → `PartnerSequence`, `Totals` → `PartnerTotals` |
| `compute.match.search` | `Candidate` → `NearestCandidate`, `Memo` → `ScanCache`, `Orders` → `IndexSorting`, `Points` → `IndexedPoints`, `Queries` → `QueryPoints`, `Runs` → `PartnerRuns`, `Search` → `TreeSearch`, `Sweep` → `BruteForceSearch`, `SweepLoops` → `BruteForceLoops`, `SweepPartners` → `BruteForcePartners`, `SweepPoints` → `BruteForcePoints`, `SweepRadius` → `BruteForceRadius`, `SweepSearch` → `BruteForceNearest`, `Timeline` → `EligibleTimes`, `Vicinity` → `VicinityGrid` |
| `compute.match.swath` | `Shards` → `SwathShards` |
| `compute.point` | `Divider` → `IntervalDivider`, `Linker` → `PartnerLinker`, `MemberTotals` → `LocalGroupTotals`, `Page` → `PartnerPage`, `Partners` → `PatchPartners`, `PointPlacement` → `PointGrouping`, `Slice` → `PatchSlice` |
| `compute.quantile` | `Candidates` → `QuantileCandidates`, `Histogram` → `KeyHistogram`, `Question` → `QuantileQuery`, `Selection` → `QuantileSelection`, `Window` → `KeyRange` |
| `compute.scan` | `Centres` → `CellCentres`, `Members` → `LocalGroups`, `Placement` → `PatchGrouping`, `Router` → `GroupRouter`, `Scope` → `PatchPruner` |
| `compute.state` | `Tally` → `CellCounts` |
| `formats.read` | `Formats` → `FormatDetector`, `Guard` → `ReadErrorTranslator`, `Inspector` → `FileInspector`, `Readers` → `FileReaders` |
| `formats.read.array` | `Attributes` → `ArrayAttributes`, `Chunks` → `ArrayChunks`, `Compression` → `ChunkCompression`, `Dimension` → `ArrayDimension`, `Strided` → `StridedView`, `Unreadable` → `UnreadableFile` |
| `formats.read.cf` | `Clock` → `TimeCoordinates`, `Coverage` → `TimeCoverage`, `Directory` → `ArrayDirectory`, `Frame` → `CoordinateFrame`, `FrameFinder` → `CoordinateFinder`, `Hints` → `CoordinateHints`, `Missing` → `MissingValues`, `Places` → `FileGeometry`, `Plane` → `ArrayPlane`, `Role` → `CoordinateRole`, `Selection` → `VariableSelection`, `Steps` → `FileIngestUnits`, `TimeScale` → `LeapSecondDetector` |
| `formats.read.grib` | `Coordinates` → `GribCoordinates`, `Field` → `GribField`, `Grid` → `GribGrid`, `Messages` → `GribMessages`, `PackedValues` → `GribPackedValues` |
| `formats.read.hdf5` | `NewLayouts` → `LayoutVersionPatcher` |
| `formats.read.zarr` | `Codecs` → `ZarrCodecs`, `Version2Array` → `ZarrV2Array`, `Version3Array` → `ZarrV3Array` |
| `formats.write` | `Assembly` → `ResultAssembly`, `Dimension` → `ResultDimension`, `Format` → `ResultFormat`, `LongFile` → `DiskLongList`, `NetcdfFrame` → `NetcdfSkeleton`, `SlabWriter` → `HyperslabWriter`, `Staging` → `StagingFolder`, `Table` → `ResultTable` |
| `ingest` | `Lease` → `IngestLease`, `Upload` → `IngestPipeline` |
| `ingest.slab` | `SlabWriter` → `SlabEncoder` |
| `job` | `Binder` → `JobBinder` |
| `job.expression` | `Calls` → `FunctionCalls`, `Entry` → `ComputeEntry`, `Formulas` → `JobFormulas`, `Scope` → `NameResolver`, `Syntax` → `FormulaSyntax`, `TreeBuilder` → `ExpressionBuilder` |
| `job.group` | `Cycle` → `CyclicPeriods`, `Periods` → `CalendarPeriods`, `Step` → `CalendarStep` |
| `job.join` | `Eligibility` → `TimeEligibility` |
| `job.region` | `Bands` → `LatitudeIndex` |
| `job.text` | `Field` → `JobField`, `JobText` → `JobTextParser` |
| `mesh` | `Cover` → `TrixelCover`, `Reach` → `AngularReach`, `Shape` → `TrixelShape`, `Surroundings` → `BufferedBox`, `Vector` → `Vector3` |
| `model.cells` | `Positions` → `CellPositions`, `SpareFloats` → `FloatArrayPool`, `Unit` → `IngestUnit`, `Values` → `LayerValues` |
| `model.dataset` | `Intervals` → `IntervalLookup`, `Ruler` → `EvenIntervals` |
| `model.federation` | `Standing` → `MemberSettings` |
| `model.result` | `Axis` → `ResultAxis` |
| `model.work` | `Pause` → `YieldPoint` |
| `node` | `Services` → `NodeServices` |
| `node.balance` | `Burdens` → `NodeAssignments`, `MembersDesk` → `MembersService`, `Planner` → `MaintenancePlanner`, `Prover` → `CompletenessCollector`, `Steward` → `MaintenanceController`, `Switchover` → `MapSwitchover`, `Witness` → `CompletenessReporter` |
| `node.collect` | `Collector` → `GarbageCollectionTrigger`, `FirstRetention` → `InitialRetention`, `RetentionDesk` → `RetentionService` |
| `node.compact` | `Backlog` → `CompactionBacklog`, `Merge` → `CompactionAttempt`, `PieceBuilder` → `CompactedPieceBuilder`, `Tiers` → `SizeTieredPolicy` |
| `node.data` | `Datasets` → `DatasetLookup`, `GatheredRims` → `GatheredSupplements`, `KnownPieces` → `PieceHeaderCache`, `Removals` → `PieceRemovalGuard`, `ReplyBuffer` → `ReplyBatcher`, `RimExchange` → `HaloExchange` |
| `node.heat` | `Atlas` → `TileMapService`, `Gauge` → `TileLoadReporter`, `ScanLoad` → `ScanLoadTracker`, `Selection` → `TileSelection`, `Survey` → `LoadSurvey` |
| `node.ingest` | `Committer` → `IngestCommitter`, `Copies` → `ParcelReceipts`, `IngestSize` → `IngestMemoryPlan`, `PacedRequests` → `SlowClientGuard`, `Replicator` → `ParcelReplicator`, `Seals` → `SealSigner` |
| `node.job` | `Admission` → `JobAdmission`, `Coordinator` → `JobCoordinator`, `Delivery` → `ResultDelivery`, `HeadStart` → `SpeculativeStart`, `KeptChunks` → `ChunkResultCache`, `Limits` → `JobLimits`, `Merger` → `MergeService`, `Mergers` → `ChunkDispatcher`, `Outflow` → `BlockSender`, `RunningJobs` → `JobLeaseRenewer`, `Spill` → `SiteOffload`, `Spread` → `MultiSiteScanPolicy`, `Unavailable` → `UnavailableTiles` |
| `node.net` | `Backlogs` → `OutstandingRequests`, `Duplex` → `DuplexStream`, `Gate` → `AuthInterceptor`, `LinkBudget` → `RepairRateLimiter`, `Meter` → `JobTrafficCounter`, `Network` → `PeerNetwork`, `Pace` → `StragglerDetector`, `Replicas` → `ReplicaLocator`, `Routes` → `RpcRoutes`, `Scatter` → `ScatterGather`, `TileReplicas` → `TileReplicaLocator` |
| `node.net.link` | `HauledCall` → `PacedCall`, `HauledRequest` → `PacedRequestAssembler`, `Lag` → `LocalLatency`, `Lane` → `PacedSender`, `Link` → `WanLink`, `Links` → `WanScheduler`, `Priority` → `TrafficClass`, `Probe` → `RoundTripProbe`, `Throttle` → `CongestionController` |
| `node.plan` | `Estimate` → `CostEstimate`, `Plan` → `JobPlan`, `Plans` → `JobPlanner`, `Stretch` → `DatasetSpan`, `StretchWalk` → `DatasetSpanCursor`, `TileWalk` → `TileIterator` |
| `node.repair` | `Backfills` → `HaloBackfills`, `Caretaker` → `RepairService`, `Census` → `StatusService`, `Duties` → `ExpectedPieces`, `DutyPages` → `ExpectedPiecePages`, `Exposure` → `ReplicationRisk`, `Gaps` → `MissingPieces`, `Refill` → `PieceFetcher`, `ReplayGate` → `LogReplayBarrier`, `RimDonors` → `SupplementDonors`, `RimGroup` → `SupplementGroup`, `Sources` → `PieceSources`, `Survey` → `AntiEntropyScan`, `Widening` → `HaloWidening` |
| `node.scan` | `FreshReads` → `RecentDiskReads`, `RimPrefetch` → `HaloPrefetch`, `Scanner` → `ScanService`, `Summaries` → `TrixelSummaryService`, `TileReading` → `TileInputLoader` |
| `node.split` | `Choice` → `SplitPolicy`, `Divider` → `SplitProposer`, `Division` → `SplitShape`, `Forecast` → `SplitForecast`, `HandSplit` → `ManualSplit`, `Placement` → `ChildPlacement`, `Scales` → `SplitEstimator`, `Splitter` → `AutomaticSplitter` |
| `node.sweep` | `Ballast` → `BallastFiles`, `HandBack` → `HintedHandoff`, `HandBackPace` → `HandoffSchedule`, `Silence` → `LeaseMonitor`, `Sweeper` → `PieceSweeper`, `Sweeping` → `SweepService`, `TidyPace` → `ReclaimDutyCycle`, `Voucher` → `ReceiptService` |
| `node.work` | `Account` → `CpuAccount`, `Carriers` → `CarrierThreads`, `Chore` → `PeriodicTask`, `Cpu` → `CpuScheduler`, `FairQueue` → `FairSemaphore`, `Kind` → `WorkClass`, `Lanes` → `ScanParallelism`, `Ledger` → `FairShareQueue`, `PieceWork` → `PieceTaskRunner`, `Share` → `JobShare`, `UpkeepHold` → `MaintenanceDelay` |
| `protocol` | `Usages` → `UsageCounters` |
| `protocol.rpc` | `Connection` → `NodeConnection`, `Crew` → `TaskGroup`, `Failures` → `RpcFailures`, `Patience` → `IdleTimeout`, `PingPace` → `PingBackoff`, `SocketThreads` → `ClientDialer`, `Waits` → `InterruptibleWaits` |
| `protocol.security` | `Authority` → `CertificateAuthority`, `Credentials` → `NodeCredentials`, `Tls` → `TlsContexts`, `Token` → `AccessToken` |
| `storage.codec` | `Bitmaps` → `BitmapCodec`, `Bits` → `BitStreams`, `Block` → `ChecksummedBlock`, `Bytes` → `LittleEndian`, `Cells` → `CellMask`, `Coding` → `ValueCoding`, `Compression` → `BlockCompression`, `Curve` → `CurveWriter`, `Damage` → `Corruption`, `Edges` → `EdgeCodedBitmap`, `Entropy` → `EntropyEstimate`, `Frames` → `FrameReader`, `Planes` → `BitPlanes`, `Unpacker` → `CodeUnpacker`, `VectorUnpacker` → `VectorCodeUnpacker`, `WholeBytes` → `ByteAlignedCodes` |
| `storage.cut` | `Band` → `SourceBand`, `Budget` → `CutBudget`, `Confinement` → `CutterLimits`, `Cutter` → `PieceCutter`, `GridMap` → `GridTrixelMapper`, `GridSides` → `GridEdgeFilter`, `Parallel` → `ParallelLoop`, `PointMap` → `PointTrixelMapper`, `Recut` → `PieceSplitter`, `Rims` → `HaloSupplements`, `Selection` → `PatchSelection`, `Strip` → `RowStrip` |
| `storage.disk` | `Appender` → `PieceAppender`, `Folders` → `FolderSync`, `Inventory` → `SegmentInventory`, `Keys` → `PieceKeyCodec`, `Location` → `RecordLocation`, `Mapping` → `SegmentMapping`, `Mappings` → `SegmentMappings`, `PageRequests` → `ReadAheadAdvice`, `PutQueue` → `GroupCommitQueue`, `Recovery` → `IndexRecovery`, `Rewriter` → `SegmentRewriter`, `Room` → `FreeSpace`, `Segments` → `SegmentFiles`, `StoredBytes` → `SegmentPieceBytes` |
| `storage.piece` | `Digest` → `PatchDigest`, `Extents` → `PatchExtents`, `Header` → `PieceHeader`, `PieceMerger` → `PieceCompactor`, `Points` → `PointWriter`, `Shape` → `PatchShape`, `Steps` → `PatchSteps`, `Times` → `HeaderTimes` |
| `storage.simd` | `Kernels` → `VectorKernels`, `Species` → `PreferredSpecies` |
| `testing` | `Search` → `RandomSearch` |
