# The inner rules and thresholds of release 0.4.0

[The manual's architecture](../../docs/design/architecture.md) keeps only the rules that a new reader needs. This page has each mechanism's thresholds and classes as they stood then, and leads to the decision behind it.

## The catalog

The catalog is a replicated state machine. Apache Ratis orders its log among up to 15 *voters*, five at each of three
sites, so that a majority survives the loss of a site and two more nodes. Every other node is a *learner*, and follows the
log from a voter. Each node applies the log (`CatalogStateMachine`) to its own copy of the state in RocksDB
(`CatalogReplica`).

So reads are local, and may be behind (`CatalogView`). Whatever must be current, such as a job's snapshot, is a write.
A write is sent to the leader, and is done when the writer's own replica has applied it (`CommandWriter`). Every
command is idempotent, so it is simply sent again if a reply is lost.

**Shared entries.** An entry costs the leader some fifty messages, so it merges the confirmations of all nodes (`SharedConfirmations`,
[why](shared-confirmations.md)). One shared entry is under way at a time. While jobs keep arriving together, the next follows after a *tick*
of at most 150 ms. A lone job never waits for a tick. The registrations of nodes that start together share entries in the same way (`SharedRegistrations`). The entry is made after its proposals have arrived, and names them, so no snapshot is older than its job.

**Learners.** A site's learners take its voters in rotation, and leave the leader out (`VoterChoice`). One thread answers all of a voter's learners (`LongPolls`).
A learner writes through the voter that it follows (`WriteRoute`), so only voters call the leader.

**The leader's site.** Voters time their calls to the other sites. After 20 s, a leader passes the lead to the site where writes would be quickest, if that gains
a tenth and 10 ms (`LeaderPlacement`).

The catalog also holds the *tile map*. It assigns each tile to a *slot*, and each slot to six *holders*: two at each of
three sites, or one or two at each of [more](../../docs/operations/growth.md) (`TileMap`).

## An ingest

An ingest writes its pieces to a quorum of disks first, where they are invisible, and then commits them with one log entry.

The client reads its files and [streams plain cells](../../docs/guide/streaming-ingest.md) to any node, which becomes the ingest's
*coordinator* (`StreamingIngestService`). That node runs the steps below (`IngestPipeline`).

1. **Cut.** `PieceCutter` partitions the cells by tile, a *batch* at a time, and encodes one piece for each tile, halo
   included. It [transposes them through a scratch file](../../docs/guide/streaming-ingest.md), so a batch has whole time buckets on any heap. To save a round trip, it starts from the coordinator's own view of the dataset. If that proves out of date, the commit
   is refused and the ingest starts again.
2. **Replicate.** Pieces travel in *parcels* of a few megabytes, while the next batch is being cut. `ParcelReplicator`
   cuts the pieces of split tiles down to their leaves, and sends each parcel once to every site. There a `SiteRelay` gives
   each piece to its two holders. Each holder appends the piece to its disk, syncs, and returns a *receipt*.
3. **Make up the quorum.** The *copy rule* is that three copies must remain after the loss of any one site: 2 + 2 + 1, say, or 3 + 3 + 0 (`CopyRule`). If a holder is down or
   full, a *handoff node* at its site takes a *hinted copy*. If a whole site is down, the other two take three copies each.
4. **Commit.** `IngestCommitter` proposes a *manifest*: the units, tiles and receipts. The catalog checks the copy rule again,
   counting only disks that it knows to be current, and checks that the halo is still wide enough. It then gives the ingest
   the next version (`CommitCommands`). Usually the coordinator checks the receipts on its own replica, and the entry has only
   the verdict, which counts unless the tile map or a node has changed since (`ManifestWriter`).
5. **Acknowledge.** Unless the copies were counted within the last second, they are counted again (`Acknowledgements`). Where holders were lost meanwhile, other nodes fetch the pieces and keep them
   as hinted copies (`StandIns`, [why](counting-at-the-acknowledgement.md)). Bulk ingests and saves end with the same step.

Two checks guard the commit against the passage of time:

- A receipt lapses when its node restarts, since the disk may have been restored from a backup meanwhile. The committer
  asks such nodes for new receipts, and leaves out those of nodes that no longer answer (`Witnesses`). It pings them through a tree, and leaves out the slowest fiftieth if the copy rule holds without them.
- Commits use optimistic concurrency control. The manifest names a version that the client has seen, and is refused if one
  of its units has been written or deleted since. Only a client that is still waiting asks again, so an ingest that was
  given up never overwrites a newer one ([why](late-writes.md)).

Pieces that no commit names stay invisible, and are [swept](#removing-pieces).

No client cuts its own pieces ([why](../bugs/b26-loader-answers-by-node.md)). The coordinator [verifies each piece](../../docs/reference/storage-format.md) before it sends it.

## A bulk ingest

A large ingest is [streamed in parts](../../docs/guide/streaming-ingest.md) to many nodes, and no log entry grows with it ([why](lanes.md)).

1. **Stage.** Each lane cuts and replicates its part as above, and puts its manifest into the catalog in *pages* of up to 64 batches (`PageCommands`). A page has an ingest id of its own.
   To holders, repair, splits, moves and widenings it is a committed ingest, but its batches have no version yet, so no snapshot sees them.
2. **Audit.** Any node takes the client's list of parts. If every member answers a ping, and none has started since the first page, all copies still count.
   Otherwise it asks the holders for new receipts, and names the parts that fall short (`CopyAudit`).
3. **Commit.** One entry names the pages by a bitmap, locks the dataset against other writes, and reserves a version that the catalog has not reached.
4. **Install.** That entry and those that follow check the pages for conflicts, and write their rows as of the reserved version, some 3,000 at a time. The last raises the catalog to that version, which shows all at once (`Installation`).

Whoever waits for an installation proposes its next entry, and so does the catalog's leader, so it ends even if its coordinator dies. The leader also aborts a bulk ingest whose lease has run out, and discards
the pages that did not count (`BulkIngestJanitor`).

An ingest of fewer than 32,768 steps, granules and batches reserves the very next version, so all other writes wait for it. A larger one reserves a version up to 4,096 ahead, and other datasets are written meanwhile.
The numbers that are then left out read as the version before them.

## A job

A job is a scatter-gather in two levels: a coordinator hands out *chunks* of the result to *mergers*, and each merger
gathers *partials* from the holders of the chunk's tiles.

1. **Fix the snapshot.** The node that the client calls checks the job, and has the catalog record it (`JobAdmission`). The version
   at that log entry is the job's snapshot. To hide that round trip, work starts speculatively at the newest version that the node knows.
   It is kept unless a commit in between touched the job's datasets near its times, and until that is known nothing is sent to the client (`SpeculativeStart`).
2. **Plan.** `JobPlanner` turns the job's record into a `JobPlan`, which divides the result into chunks of bounded size. `JobAdmission` refuses a job whose estimated cost is beyond the limits.
   Every node derives the same plan from the same record, so plans are never sent.
3. **Dispatch.** `JobCoordinator` hands the chunks to mergers, a few at a time (`ChunkDispatcher`), and streams their results
   to the client as fast as the client reads them (`ResultDelivery`). The nodes of its site *own* the chunks in turn. `MergerPlacement` lists whom to ask for each: the owner, and then others.
4. **Scatter.** A merger (`ChunkTask`) lists the chunk's tiles, and asks each holder for all its tiles in one call. It
   asks for at most 16,384 tiles at a time, so no job needs memory in proportion to its size.
5. **Scan.** A holder (`ScanService`) loads each tile's pieces at the snapshot (`TileInputLoader`), and joins, filters and
   aggregates their cells in several parallel lanes (`ChunkScan`, and [compute.md](../../docs/design/compute.md)). It answers with partials, each of which names the tiles that it covers.
   Where an earlier job has left [summaries](../../docs/guide/reuse.md) of the same cells, it merges those instead.
6. **Gather.** The merger accepts a partial only if none of its tiles has been counted yet (`ScatterGather`), and merges it (`ChunkMerge`).
   When every tile is covered, it finishes the groups and sends them. A map of few chunks is released sooner, one band of latitudes at a time (`OpenBands`).

**Retries.** Each level pulls from the one below, and needs nothing but the catalog's record to pull again. A merger asks for
a tile at the other holder of its site, and then at another site. The coordinator gives a chunk to another merger. The client asks another node
for the chunks that it lacks (`ResultDownload`). A node that falls far behind the others gets a hedged request, and the first answer counts. So does the slowest tenth of a large job's scatter.
A small job's scan is hedged within its site once half have finished and it has been quiet for 80 ms more than twice their median, but only one call in 20 is. Its scans and merges at a node that is [down](#failures) are hedged at once.
A merger that gets nowhere for 4 s may itself be starved or cut off, so other nodes of the site try its chunk beside it, one at a time, as for one that is late or down (`ChunkAttempts`).
A chunk that only another site can compute is hedged there once it is five times too late.
Voters that are at most a quarter of their site own no chunks and scan no small jobs. If they are at most a twentieth, they scan none (`SparedVoters`).
If a tile is split during a job, an answer for the whole tile still counts. Failing that, the merger asks for its leaves.

**Named chunks.** A `Fetch` call may name the chunks that it wants, of any confirmed job and at any node (`ChunkSelection`). With the layout it learns which
groups each chunk holds. The node passes each request on to the chunk's owner. A call that names no chunk computes nothing.

**Large results.** `ResultPath` decides which of three means pay for a job ([measurements](result-path.md), and [at sixty nodes a site](even-flow.md)).

- *Packing.* A merger compresses each block once, without loss, and other nodes pass it on unopened, unless the client is too old for its packing. A mean goes as its shorter sum if the count is in the result too (`FloatPlanes`). Of a chunk without tiles it computes one group (`EmptyChunk`).
- *Stripes.* The coordinator tells the client to fetch most chunks straight from their owners, up to 32 nodes of its site (`StripePlan`, `ResultStripes`). A last call to the coordinator gets
  the chunks of any stripe that failed or lagged, so a client that reaches only one node still gets all. NetCDF blocks and Zarr chunks are written in place, in any order.
- *Other sites.* Each idle site computes up to its share of a long job's chunks, and whichever site finishes one gets the next (`ChunkSlots`). Only packed blocks cross, and they pass through the job's own site. A submitted job's chunks are kept there by their owners (`RemoteChunk`).

**Attempts.** A merger makes attempts at its chunk (`MergeAttempt`), and holds memory only during one. An attempt ends as done, too large, outdated, preempted or lacking tiles
(`MergeOutcome`). One loop acts on that (`ChunkTask`): it halves the chunk, queues for memory again, or asks the holders until the tiles are back. An attempt that lacks a tile
holds on for about as long as its work has taken, and for less if others need its memory (`MergeTurn`, [why](merge-attempts.md)).

`submit` differs from `run` only in that mergers compute ahead, and cache their chunks on disk (`ChunkResultCache`).

**Completeness.** A node scans a tile only once it has applied the log up to the snapshot, and only if it has every piece that those commits
name for the tile. So a node with an old or empty disk says "not here", never "empty". The tile map plays no part in this check, so a
stale map cannot cause a wrong answer either.

**Byte counters.** Every message of a job passes through `JobTrafficCounter` at its sender, which counts it by content and
destination, and refuses to send raw cells to another site. The counts leave out TLS and TCP framing. They are kept in the job's *ledger*, which has a row for each node
(`JobTrafficLedger`, [why](traffic-ledger.md)). Rows travel back with the replies, and a later copy of a row replaces an earlier one, so nothing counts twice.
If a call was broken off, the coordinator asks its callee for its rows. But a scan or merge must ask its caller before it involves another site, and one that has not is not asked (`Allowance`, [why](no-tally-on-the-path.md)).
A *tally* asks all nodes, and is taken only after a node has failed, or when a result came in stripes (`FinalTally`).
To hold the job to its limit, each sender now and then sends its row to one node, the job's *bookkeeper*, and learns the total.

## A repair

Repair is anti-entropy against the catalog. Each node repairs its own disk, and no other node has to notice that it needs to
(`RepairService`). Answers never depend on repair; it only restores the number of copies.

1. **Compare.** `ExpectedPieces` derives from the catalog and the tile map which pieces this node should have. `AntiEntropyScan`
   compares them with the disk's index when the node starts, after each commit or change of the map, and after a piece is found corrupt.
   `MissingPieces` records the batches that lack something.
2. **Fetch.** `PieceFetcher` copies the missing pieces from other holders or from handoff nodes, at its own site if it can. If a whole site lost its disks,
   one of a tile's two holders there fetches across the link, and the other copies from it.
3. **Restore halo supplements.** These come after all pieces, since they can be recomputed. A node copies one of up to 16 MiB within its site, and
   otherwise gathers it anew from the neighbouring tiles. Only if its site lacks some of those, or has just had to fetch pieces of the same batch, does it turn to another, for their cells or for a copy of up to 8 KiB.
4. **Hand off.** A handoff node pushes nothing, since the holders fetch from it in step 2. It asks them for receipts, and when all have their copies, it has the catalog release its hinted ones (`HintedHandoff`).

`Scrubber` reads every piece now and then, and puts *in doubt* any that cannot be read or fails a check. So does a scan that meets one. Step 1 then finds it missing.
Its bytes stay until a good copy is stored, and each round of repair first tries them again, since the fault may pass.

Rebalancing and splitting move data by this same mechanism: the catalog marks a change of the map as pending, so the new holders come to expect the pieces, and fetch them
([growth.md](../../docs/operations/growth.md)).

## Halos

A piece holds the cells within the dataset's halo of its tile. The halo is part of the piece, so it can never be older than
the cells. Nodes refuse a halo that would store each cell too often ([limits](../../docs/guide/halos.md), [why](halo-limits.md)).

**Halo exchange.** A job that reaches further than the stored halo is refused, unless it says `halo: exchange`. The scanning node then fetches a *halo supplement*
from the holders of the neighbouring tiles, at its own site if it can (`HaloExchange`). Another site sends exactly the halo, in parts if it is large (`ExactHalos`), and a large one goes to a scratch file (`HaloScratch`). The small supplements of a lane's next tiles share those calls (`HaloPrefetch`).

**Widening.** `dataset alter` stores such supplements for good, between two catalog entries (`HaloWidening`). One holder gathers each, and the others copy it
(`SupplementDonors`). A node that lacks a stored supplement fetches it for the job, so no answer depends on the backfill having finished. Each batch records the
halo that it was cut with, so a widening can also be cancelled safely.

**Joins by time bounds.** `within: bounds` needs no halo in time, because a step is copied to every bucket that its bounds touch. A *long* step, such as a month,
would touch more than three. It gets one second copy instead, in its trixel's timeless tile. Only joins by bounds read long steps there
([why](long-bounds.md)). A timeless tile is split apart from the buckets of its trixel, and only in space.

**Timeless tiles.** A timeless dataset of up to 8,388,608 values lies whole on every node, and so do long steps of up to 8,192. The timeless tiles of larger ones are *placed*: they have six holders, and are
moved, handed off and repaired like any other (`TimelessPlacement`, [why](placed-timeless-tiles.md)). With over three sites, every node keeps the tiles that have no holder at its site.

A join with a placed tile moves its lighter side, and only within a site, where those bytes count as raw ([why](heavy-partners.md)). If the tile outweighs a bucket's other cells, its holders scan all the buckets, leaf by leaf
(`HeavyPartners`). Otherwise the driver's holders do. Either way a scan reads the pages that it lacks from a holder, and a node keeps them in a scratch file of up to twice its heap (`SitePieces`).
One fetch of a piece is under way at a time, and it outlives a scan that loses to a hedge, so no page is sent to a node twice (`SingleFlight`).
A scan that spans several leaves of a timeless tile takes from each the cells that it owns. What lies on every node stays whole there after a split.

**Tile sizes.** The three tilings nest, and a stored tile tells its size by the length of its period (`Tilings`). So tiles of all sizes are placed, repaired and swept alike, and long ones are split only in space.
If a job's datasets differ in size, a merger lists the tiles of the heavier side (`ScanTiles`). A scan *gathers* the other side as it does timeless tiles: from each leaf in reach it takes what that owns (`NearbyTiles`),
and needs no halo. Only a driver whose tiles reach beyond the scanned one is cut ([why](long-tiles.md)).

**Joins by trixel.** These need no halo in space. If the join's trixel is larger than the driving leaf, every leaf with a part of that trixel
reduces its cells there to an exact *summary*, and only the summaries move (`TrixelSummaryService`). A summary has an entry for each time, so a track's is no less than its cells,
unless a grid drives the join: then times that its steps cannot tell apart share an entry (`StepWindows`). Each chunk of such a job is therefore computed within one site, which is another if this one lacks a tile (`OneSitePolicy`).
Where no site has all the tiles, [only some summaries may cross](../bugs/b39-single-cells-crossed.md).

## Scheduling

There is no central scheduler. Each node shares out its own resources, by weighted fair queueing ([why](scheduling.md)).
A job is *small* if the catalog estimates it at up to 120 million driving cells, and otherwise *large*. Its record names its user.

**Cores** (`CpuScheduler`, `FairShareQueue`). When all have work, small jobs, ingests, large jobs and maintenance share the cores as 17 : 8 : 2 : 1.
Within each class users get equal time, and so do one user's jobs. Within a job, merges go first, and then the scans of its earliest chunks. Scheduling is cooperative: a scan yields between two patches when it is another's turn, after 2 ms
for a new small job and after 100 ms for a large one. A small job keeps its core for up to 4 ms between two tiles. Long scans of one class take turns of at least 25 ms. No more scans run than there are cores, and
the catalog's threads never wait in this queue.
On Linux, `trixel node` also gives these threads a low priority, so that sockets and Raft go first. On one or two cores, the compilers go before all ([why](thread-priorities.md)).

**Heap** (`JobMemory`, `MemoryBudget`). Scans, merges and parsing each wait for a budget of their own, and the user who holds least goes first. Small jobs have a reserve and
their own queue. A task charges what it allocates to a `MemoryAccount`. If the account cannot grow, the task starts again with a larger reservation. If it could not fit even alone,
the job fails ([why](job-memory.md)). A scan or a merge that keeps others waiting is [preempted](memory-preemption.md). All pools draw on [a parent budget](../../docs/operations/overload.md).

**New jobs** (`JobGate`). A coordinator lets only so many begin at once, and fewer while they are slow. One that would wait there for over 3 s is refused before its text is read
([why](overload.md)).

**Jobs** (`JobQueue`). A coordinator runs a few large jobs and many small ones, queues more by user, and refuses the rest.
The large jobs of a busy site each keep only a few chunks under way (`ChunkWindow`), so few scans wait at any holder. A node counts those jobs by the turns that they take there (`LargeJobCensus`, [why](small-jobs-at-ten-years.md)).

**Disk** (`TileReadAhead`, `DiskTurns`, `RecentDiskReads`). A scan that has missed the page cache reads ahead: the headers of its next tiles, and then their blocks.
Concurrent scans share reads: each goes next to the trixels that another has just brought into the page cache. Only a few scans of large jobs read at once, and fewer while small jobs read, so those find a short queue at the disk.
Where many large scans take turns, they read only headers ahead.

**Holders** (`OutstandingRequests`). Each tile has a preferred holder at each site, so that only one of the two caches it. The other is asked if the preferred one has a quarter more tiles outstanding,
has lately been slow to begin its answers, or says in its replies that it has many more scans under way. So a slow machine or disk gets fewer tiles, and does not decide when a large job ends.

**Warming up** (`WarmUp`). Scans are dozens of times slower until the JVM has compiled them. So a node that stores 256 MiB or more runs sample jobs on made-up cells, once it has joined the catalog and while it is not being loaded.
If it has just started, its site counts it as [slow](#failures) for the first rounds, about 20 s on one core. The other rounds run only while it has no real scan.
A site is *cold* while over half of its nodes are in those first rounds, and a node that is in them goes by the first other that it hears of.
There a large job begins no chunk, for a minute at most, and then one more at a time, so that small jobs are served ([why](scanner-warm-up.md)).

**Sites** (`SiteChooser`, `MultiSiteScanPolicy`). A busy site hands whole chunks of large jobs to a merger at a much quieter one, so only finished results cross the link.
A small job that would keep its site busy for 0.4 s is scanned at all sites, and its partials cross.
A long job of one chunk is cut into slices of tiles, and a *combiner* at any idle site sends one partial for each (`Combiners`, [why](combiners.md)).

**Cancellation.** A job ends with its client's call. A cancelled call interrupts its thread, which cancels the calls that it made, leaves its queues, and stops its scan at the next patch.

## Users and rights

Users, grants, tags and the audit are rows of the catalog ([why](users-in-the-catalog.md)), so every node checks a call by its own replica.

1. `Authenticator` finds the token's user in memory. The method's `Route` names the role that it needs.
2. `Permissions` says whether that user may read or write a dataset. A job is checked as its names are bound, and again once it is confirmed, when its node has seen every earlier restriction.
3. Whatever a call writes bears its user and token (`Authorship`). The state machine derives their rights again, in the log's order (`AuthorRights`, `NeededRight`, `RightsCommands`), and records the change in the same entry (`AuditTrail`).
4. An entry that revokes, restricts or cancels has each node check its running fetches, and interrupt those that must end (`OpenReads`).
5. Before anything of a restricted dataset leaves, the node passes a read barrier: once for each call, and then every 4 s (`Permissions.checkDelivery`, [why](leases-on-rights.md)).

A job's state is in the memory of its coordinator (`JobStates`). The catalog knows at which nodes each user has lately begun jobs, and `trixel jobs` asks only those, through a tree (`JobSurvey`, [why](listing-jobs.md)).

## Admission control

Backpressure reaches the socket, through HTTP/2 flow control (`AdmissionControl`; [limits](../../docs/operations/overload.md), [why](admission-control.md)).
A call starts with a window of 64 KiB. The node reads a message's size from its prefix, waits for that much room in the
method's memory pool, and only then opens the window. Before parsing a client's message it estimates the heap that this would take.
Each method's `Route` validates the fields before a handler sees them.

`Ingest`, `Relay` and `Store` have a pool each, and each waits only for the next, so full nodes cannot deadlock. A request that has crossed
a link is refused rather than queued, and its sender tries again. Pings and the catalog's calls never wait. A relay also bounds the
bytes that it has in flight to holders.

## Links between sites

**Gateways.** A node connects to any node of its own site, but to only six at each other site, its *gateways* (`Gateways`, [why](gateways.md)).
It chooses its relays and remote mergers among them. A call to any other node there is passed on by a gateway (`CallForwarder`), or by the next if that one fails.
A question for many nodes, such as that of `status`, goes down a tree in which no node asks more than eight of its own site (`FanOut`).
A gateway, or a node of that tree, may have lost a route. So a node that it does not reach is called directly before it becomes suspect ([why](lost-routes.md)).

**Priorities.** Links use delay-based congestion control with priorities, much as LEDBAT does (`WanScheduler`). The catalog comes first, then jobs, ingests and repair. Each class has its own sockets.

All messages but the catalog's cross in paced slices. Each node pings the other site, and takes the round trip's excess over its
recent minimum for the queue on the link. It slows repair when that queue is over 10 ms, ingests over 25 ms, and jobs over 60 ms. So no node needs to know
the link's capacity, or what the other nodes send ([measurements](link-priority.md)). Repair also keeps within a configured rate (`RepairRateLimiter`).

## Failures

**Failure detection.** Outside Raft there are no heartbeats. A call that has been quiet for half a second pings its node (on a second socket, except within a site),
and fails if the ping goes unanswered for 2.5 s (`NodeConnection`). While answers come late, as on a busy machine, pings back off to one in 2 s.
A node that does not answer becomes *suspect*, and is asked last until it answers a ping again (`FailureDetector`). If all six gateways at a site fail, the whole site is suspect, and its nodes
take turns at eight pings. Of suspect sites, only the gateways and four more nodes are called at once. A node whose ping has waited for a second is *silent*, and a client leaves it for any node that answers.
A client that has run eight jobs is quicker with a job under 2 s old. It pings once the job has taken longer than any of those waited for a first reply, and moves within the site if the ping takes as long again, and at least 0.2 s.

**Fitness.** The nodes of a site share one table, in which each is *serving*, *slow* or *down* (`SiteHealth`, [why](site-health.md)).
Of the nodes at one site that could scan a tile, give a piece, merge a chunk or serve a stripe, those with the best fitness are asked. Clients, as they choose a node, and other sites, as they offload a chunk, pass over a slow one too. Fitness never moves work to another site.

| a node is | when | until |
|---|---|---|
| down | It is late, and leaves 0.2 s of pings unanswered at two nodes in turn. The second tells the site (`HealthNews`). | It answers each node's own ping. |
| down | It is stopping. It hands over the catalog's lead, refuses new jobs, and has 2 s to finish its calls (`GracefulStop`). | It has gone. |
| slow | Its jobs need three times as long as its neighbours' for a second of processor time, and its process gets under 0.4 of its cores (`SlownessJudge`). | A trial, every 10 s, gives less than twice. Each relapse doubles the wait for the first, up to 5 minutes. |
| slow | It answers a ping before it has joined the catalog. | It has joined. |
| slow | It is warming up. | Its first rounds are done, or for 90 s. |

The first and third count against a fifth of a site at most, or against one node. After each verdict of the first kind the site gives none for a second, and twice as long each time, up to a minute (`VerdictBackoff`).

**Adaptive timeouts.** A process whose own timers fire more than 5 ms late is short of processor time, and stretches its timeouts in proportion, up to three times, as in
Lifeguard (`LocalHealth`, [why](starved-catalog.md)). That applies to pings, elections, hedged scans, and a client's wait for that node, but never to a user's `--timeout`.
Election timeouts also grow, up to fivefold, from the third term in a row without a leader, so that voters with slow disks still elect one ([why](../bugs/slow-votes.md)).
A node that three or more of its own site answer late at once takes itself for congested, if they are over a quarter of the site, or most of a sample of six.
It stretches its timeouts too, and gives each ping 2.5 s for each such node, up to 20 s. In a federation of over 256 nodes, a node that has not been heard for 30 s gets 7.5 s, since the network may first have to find it.
A starved leader also sends each voter one append at a time, so that entries share messages.

**A lost leader.** A voter that has heard nothing for 0.8 s calls the leader and three other voters. If another answers and the leader does not, it gives the leader up,
whatever its own timeouts say. The voters then stand in turn (`LeaderWatch`, [why](leader-failover.md)). A learner waits at its voter meanwhile.

**A client's failover.** `NodePool` takes the first node listed that answers, or another of its site if that one is crowded. `NodeSearch` samples a long list evenly, and so soon leaves a dead site.
`FailoverNodes` tries a request at that node, and looks up what to do about each error in one table (`Remedy`). One timer covers all the request's waits
(`ProgressDeadline`, [why](client-failover.md)). A job's nodes hold it back by telling, each second, that they are at work (`ProgressSigns`).
Each answer to a ping says whether the node knows of the catalog's leader, so a client that waits can tell that its node is cut off, and leave it (`CutOffWatch`).

**Starting.** A node that is waiting for the bootstrap or for a leader polls three peers at a time. In a federation of over 30 nodes, one without a seat polls only its own voter,
and the bootstrap node takes the voters' word for who is waiting (`BlankCallers`, [why](large-founding.md)). A node with an empty disk begins with a copy of the catalog's state.
When all nodes restart, those without a seat leave the voters alone until there is a leader, and a voter replays at most 500 entries of its log ([why](restarting-all.md)).
A node delays maintenance until it has joined the catalog, for 15 s at most, which is stretched likewise ([why](../measurements/node-start.md)). Repair also waits while the node replays the log,
unless the replay stalls or takes too long (`LogReplayBarrier`).

**Old disks.** Before a voter starts Ratis it compares its disk with its *mark*, which is kept in shared memory (`DiskTrust`). A disk that has less never votes again. Without a mark, it asks the voters
for their logs (`VoterSurvey`), and votes for none that is shorter than the longest (`VoteFloor`). A hash chained through the entries stops a replica whose history differs all the same
(`HistoryChain`). [The journal](../bugs/b01-restored-disk-votes.md) has the argument.

**Replacing voters.** The leader gives the seat of a voter that has been silent for 30 s to a spare node of the same site (`VoterAssignment`). If the new voter falls silent
for 15 s, or has not caught up in 2 minutes, the leader steps down to end the reconfiguration, and that node declines seats for 1 to 16 minutes. A former voter becomes a learner.

**Elections during a change of seats.** Whichever survivor has the longest log can be elected, be it a new voter or a retiring one, and whether the others have heard of the change or not.
Ratis needs help with that (`VotesAcrossChanges`, `JointElections`, [why](../bugs/b05-new-seat-cannot-be-elected.md)). A node that has ever begun a log runs Ratis while the catalog is down, in case it has a seat that it does not know of.

**Poison jobs.** A JVM that runs out of memory tells its peers which jobs it was running. A job that two such crashes name is stopped
everywhere (`CrashGuard`, [why](poison-jobs.md)). If it never ran alone, a user who asks again gets [a trial](../bugs/s10-innocent-job-refused.md).

**A full disk.** Pieces leave a reserve free: 1 GiB, or a quarter of a smaller disk. A node that is down to it refuses pieces, so that handoff nodes take them, and caches no chunks.
It goes on voting and scanning. A voter reports its full disk through the log, and once too many have, [quotas](../../docs/operations/overload.md) keep clients from
growing the catalog (`ReserveQuotas`). If another program takes the reserve too, the node deletes a ballast file of 4 MiB so that the catalog can still write, and keeps a second for its next start.
If that room goes as well, the node stops voting and falls behind the log. It still scans at snapshots that it knows, and catches up when there is room.

## Removing pieces

A node removes a piece only after a catalog entry has released it (`PieceSweeper`). A release is final, so a node whose view is
behind merely keeps a piece longer, and no clock can cause the loss of one. The tile map is the exception, since a tile may move back to a node. So a node sweeps by
the map only once it has caught up with the catalog since its start, and never by an older map than repair has used (`PieceRemovalGuard`).
A recovery from a backup brings an old map back. So a piece whose cells are still needed goes only once its holders show copies that meet the copy rule, and one that none of them has becomes a hinted copy (`StrayPieces`).
Pieces that only a backup needs stay, and are passed on to their slots' holders (`HeldPieceRepair`).

| what is removed | the entry that releases it |
|---|---|
| All pieces of an ingest, even those that arrive later | Its **abort**. An ingest ends in a commit or an abort, whichever the log has first. |
| A page of a bulk ingest that was aborted, or that its commit did not name | The entry that **discards** it. |
| A hinted copy | Its **handoff**, which needs a receipt from the current disk of every holder, each having read its copy. |
| A copy on a node that is neither a holder nor a listed handoff node | The commit, which met the copy rule without it. |
| A former holder's copy | The [switch](../../docs/operations/growth.md) of the split or move. |
| The sources of a compaction | The entry that [replaces them](../../docs/operations/growth.md). |
| A halo supplement | The one that makes a wider halo usable, or that cancels its widening. |
| A batch that no kept version or job can read | The [garbage collection](../../docs/operations/growth.md) that removes its record. |

**Leases.** An ingest that fails aborts itself. One that runs for long renews a lease in the log, five times in each `sweep_after` (10 minutes). A node with pieces of an
uncommitted ingest polls its lease every `sweep_after` / 4 (`LeaseMonitor`). After four polls with no renewal, it proposes to abort the ingest. The catalog ignores
the proposal if the lease was renewed meanwhile, and only polls of a working catalog count. A client whose ingest was aborted while it was frozen or cut off
gets `STALE_INGEST`, and starts again.

Replaced or deleted units stay for as long as a kept version or job can read them. Pieces of timeless tiles that are not placed stay on every node until they are collected.
