# The inner rules of moves, splits, compaction and collection

An operator steers this work with a few commands, which [the manual](../../docs/operations/growth.md) gives. Its protocols and thresholds buried those, so they are here instead, as of release 0.4.0.
Each section names the page that has its reasons.

## How the tile map changes

Placement is by hash slots, as in Redis Cluster, with a list of exceptions for hot tiles. The **tile map**
(`catalog/placement/TileMap`) hashes each **base tile** of the fixed tiling to one of 4,096 **slots**, and a table lists the
holders of each slot. The map changes in two ways:

- A **move** gives a slot other holders.
- A **split** divides a tile in space, in time or both, and names the slot of each child.

The tiles in use now, whether base tiles or children, are the map's **leaves**.

Clients know only base tiles, and so does a batch's *footprint*, the list of its tiles in the catalog. The piece that a batch
gives any smaller tile is defined by geometry alone, and can be cut from the piece of any enclosing tile. So a node needs no
map to scan. Asked for a tile, it answers if it has that tile's piece of every batch, even if the piece is empty. A stale map
can send a request to the wrong node, but cannot cause a wrong answer.

Both kinds of change are an online migration: copy the data while the old holders serve, then cut over in one log entry.

```mermaid
sequenceDiagram
    participant M as maintenance controller
    participant C as catalog
    participant N as new holders
    participant O as old holders
    M->>C: begin the change
    C-->>N: these pieces are now expected of you
    N->>O: copy, or cut and copy (within the site)
    M->>N: prove completeness
    N-->>M: I have every piece up to log entry i
    M->>C: switch over, with the proofs
    C-->>O: your copies are released, except for batches after i
```

1. **Begin.** A log entry makes the change *pending*. The new holders fill themselves by repair, just as they would after a
   loss (`node/maintenance/repair/RepairService`). Jobs and ingests still use the old holders, and the pieces that the new ones
   lack do not count against `fully_replicated`.
2. **Prove.** Each new holder gives a **completeness proof**: it lists the slots in which it still lacks a piece, of the batches
   committed up to a given log entry (`node/maintenance/rebalance/CompletenessReporter`).
3. **Switch over.** One log entry, which carries the proofs, puts the change into use for all datasets
   (`node/maintenance/rebalance/MapSwitchover`). The catalog ignores a proof if its node has restarted since, or if the map has
   changed since, and checks the copy rule on the remaining proofs.
4. **Release.** Batches that were committed after the proofs stay on the old holders as hinted copies, like those of a handoff
   node, until the new holders have them (`node/maintenance/gc/HintedHandoff`). A drained node checks that every 2 s. The old
   holders sweep all their other copies, once the new ones have read and verified theirs.

A change that cannot meet the copy rule waits. It is cancelled once the nodes that it needs have been down for two
minutes, or full for 45 s. A disk that has refused a put counts as full until that put would fit. Such nodes then get no slots while there are
other moves to make, so that a drain goes round them.

**An ingest is never refused because of a stale map.** The coordinator cuts pieces for the leaves that it knows
(`node/ingest/LeafParcels`). If those have been split or moved by the time of the commit, the copies still count towards the
copy rule, and become hinted copies.

The **maintenance controller** (`node/maintenance/controller/MaintenanceController`) drives these steps from the node that
leads the catalog. It keeps no state that matters, and the catalog validates everything that it proposes, so it may die at any
step. [The journal](../decisions/reshaping.md) gives the reasons.

### Memory for cutting, compacting and copying

The size of a piece says little about the size of the pieces that are made from it. Every leaf may have the whole piece in its
halo, and a block that is encoded again may not compress as well as before. So memory is charged block by block, as the new
piece grows (`piece/DerivedPiece`).

| work | bound |
|---|---|
| Cutting pieces for ingests, splits and halo supplements; compacting pieces; estimating splits; serving copies (`node/scheduler/memory/PieceTaskRunner`) | One budget for all: an eighth of the heap, at least 128 MiB. A task waits its turn, unless it needs under 1 MiB. |
| Copies and halo supplements on their way to a node (`node/maintenance/repair/PieceFetcher`) | A sixth of the heap, at least 160 MiB. A call has up to four copies in the heap, or one if they may be over 4 MiB. |
| The pieces that a halo supplement draws on (`node/data/HaloExchange`) | They are requested 2,048 at a time. |
| An ingest into a split tile | 24 MiB of leaves are cut at a time, and sent as they are made. The ingest is refused if a piece grows over 256-fold, and beyond 256 MiB. |
| Any piece that is cut or compacted | 32 MiB. Beyond that an ingest is refused, a compaction is put off, and the holder **cancels the split**. |

A batch that commits just as its tile's split is switched over is cut afterwards. If one of its leaves' pieces is then over the
limit, the leaf's holders store the larger tile's piece *uncut*, and scans cut each block as they read it. A job that needs over 32 MiB of its cells as halo fetches the piece itself, and does the same. From another site it gets only the halo, in parts, which it keeps in a scratch file. A widening then stores no halo supplement, and jobs read those cells from the neighbours' pieces, as raw bytes within their site. So they do for any supplement that is too large to store. [The journal](../decisions/cutting-memory.md) has
the reasons.

## Compaction

Compaction is size-tiered, as in an LSM tree. An ingest of one hour gives every tile a piece with a single step. Compaction
replaces many such batches by one whose pieces are like those of a bulk ingest, with up to 32 steps in a patch, and removes the
small batches from the catalog. It uses up no version, and every version that is kept reads the same bits before and after.

| what is compacted | when |
|---|---|
| A dataset's small batches in one bucket, if they were cut with the same halo | When no other has arrived for `--quiet` (10 minutes). The dataset's newest bucket waits 12 times as long. A batch more than 8 times the size of the rest is left out. |
| The same, in a bucket that is still filling | When `--many` (64) more have arrived. Only batches of similar size are taken, five or more at a time. |
| Small batches that reach beyond the next bucket, if they span about as long and most of their buckets are the same (`OverlapPolicy`) | As above. An ingest of up to 16 distant times makes a batch of each, which goes with its own bucket. |
| One batch of any size, to free the space of its replaced and deleted units | Once a quarter of its units are in no version that is kept. |

The resulting write amplification is small: an hourly feed is written again 1.7 times, and a feed of five-minute granules 2.8
times. A compacted batch stops growing at pieces of 8 MiB, or at 4,096 units. A batch does not count as small if it has 32 MiB
or more (`node/maintenance/compaction/SizeTieredPolicy`). A bulk load is not written again, since each of its buckets is one batch already.

**A compaction is an ingest whose pieces the holders make themselves** (`node/maintenance/compaction/Compactor`).

1. The catalog's leader picks the source batches, draws a new ingest id, and holds a lease on it.
2. It asks every holder to build its new pieces from its own pieces of the sources. No cell leaves a node, and the work has the
   same priority as repair. The holders answer with receipts.
3. One log entry (`catalog/state/commands/CompactionCommands`) checks the receipts against the copy rule, as a commit does. It
   moves each unit to the new batch, along with the version that added the unit and the version, if any, that has since replaced
   or deleted it. It also removes the sources.
4. Each node sweeps its pieces of those, hinted copies included, once the holders have read and verified enough copies of the new ones.

The catalog holds no state for a compaction in progress. If any node dies before the log entry, the lease expires and the new
pieces are swept; the next leader finds the same work by reading the catalog. Readers retry: a search of the catalog that
overlaps the entry is repeated (`catalog/state/queries/CompactionReadGuard`), and a node whose source piece has just gone
answers a scan with "not here", and is asked again.

- A compaction uses no handoff nodes. It goes ahead without a holder that is down if the others meet the copy rule, and
  otherwise waits.
- Stored halo supplements are not compacted. They are gathered again, or copied from a holder that has already done so. Until
  then a job fetches them, and counts them as halo bytes. If one tile's supplements come to over 64 MiB, the job turns to
  another holder, or waits.
- Batches that were cut before a halo was widened need halo supplements. They are compacted only up to 32 MiB, so that a
  supplement can always be gathered. The catalog refuses a compaction that was planned before a widening began.
- A dataset's `bytes` remain those that were ingested. Only the use of the disks shrinks.

[The journal](../decisions/compaction.md) gives the reasons and the figures.

## Hot tiles

A tile that is much larger or busier than the others is split, like a hot shard of a database, so that more nodes share it.
That happens automatically, or on an operator's command.

Times are in the standard calendar. In `map`, a tile's bytes are those of one copy of all datasets, halos included. Its **load**
is the processor time of its scans, which decays with a half-life of two minutes. It shows timeless tiles only with `--timeless`. They are split like the rest, but only in space, and the load of a join does not count for them.

### Splitting by hand

`split` returns when jobs use the children (`node/maintenance/split/ManualSplit`). If the command stalls or is interrupted, the
splits that it began go on. **No split can be undone.** If a tile is already being split in another way, the command waits for
that, up to its `--timeout`, and then splits the children at the given place and time. It fails if its split is cancelled. It is
refused, with `LIMIT_EXCEEDED`, if:

- the children's periods would be so short that some dataset's halo stored each cell over 256 times, whether or not that dataset
  has cells there yet;
- the children would take over 8 times the tile's bytes, and over 256 MiB;
- the tile has under 1 MiB for each child, and splits would have added over 4,096 tiles to its bucket. Every job and ingest
  pays for each leaf that it meets, even an empty one.

### Automatic splitting

Sizes and loads are tracked in each node's memory, never in the log. A node keeps 16 bytes for the size of each tile, and the
loads of its 4,096 busiest tiles (`node/maintenance/split/ScanLoadTracker`). The sizes may take 1/32 of the heap, which is two
million tiles for each GiB. Beyond that the smallest are forgotten, and `map` leaves them out.

Every 30 s the maintenance controller asks each node for its totals, its 8 largest tiles and its 8 busiest, which takes under a
kilobyte (`node/maintenance/split/LoadSurvey`). When two rounds give the same figures it stops asking, until the log has a new
entry. The splitter (`node/maintenance/split/AutomaticSplitter`) then makes three decisions, each by a pure function.

| decision | rule |
|---|---|
| Which tiles (`HotTiles`) | A tile is *too large* if it has over an eighth of a node's fair share of bytes, that limit being kept between 4 and 10 times the median unsplit tile; or if it has over half a fair share. It must also be over the floor of 256 MB. A tile is *too busy* if it has over a quarter of a node's fair load, and over the floor of 20 s, at a site whose busiest node has 1.3 times the load of the median one. A node with 1.3 times the median's load for its weight also sheds its busiest tiles, if that surplus is over a quarter of the floor. Load splits tiles down to an eighth of the floor in bytes. |
| In which shape (`SplitPolicy`) | A holder estimates each shape of up to 64 children, from a sample of 4,096 of the tile's cells (`SplitEstimator`). The cheapest shape wins. The cost counts the added halo bytes, the patches cut to slivers, the number of children, and the children that are still above a quarter of the limit. So fine data is split in space, while a pole, a wide halo or coarse pixels mostly lead to a split in time. |
| Where the children go (`ChildPlacement`) | Largest first, each child gets the slot at the parent's sites whose nodes have the fewest bytes, load and siblings for their weight. Their bytes in the tile's own bucket count as much as those of all times, and a second survey asks for them. A voter that is spared small jobs leaves its part of the load to the other holder. Nodes that are down or draining get none if there is another choice. |

Only the hot bucket is split, not the same trixel at other times. A split must shrink the tile by a quarter, and add at most half
to its bytes. So splitting comes to an end, and cells at one place and time are left alone. A round has at most 32 splits and a
quarter of the data, and the next round waits until they are switched over. A cancelled split is tried again after 15 minutes.
[The journal](../decisions/hot-tiles.md) has the numbers.

Limitations:

- Children are never joined again, so a tile that was popular once stays in parts.
- A hot spot that lies wholly within one of 64 children, in both space and time, looks indivisible. Split it by hand.
- Eight indivisible tiles on a node hide its smaller hot tiles, unless another holder reports them.
- A pole's bucket is split when it has grown hot, not ahead of its data.
- Within a tile, load is assumed to lie where the bytes do. A node forgets its loads when it restarts.

## Collection

The store is multi-versioned, so replaced and deleted data stays until no version that is kept, and no job, can read it. Garbage
collection then removes it, like `VACUUM` in a database or snapshot expiry in Iceberg.

A version is kept for 7 days after the next one was made. A job is kept for a day after it was confirmed or last worked on, plus
a twelfth of that time (at least 5 s). Both times are in the catalog, so no two nodes can disagree about them. A shorter time
applies at once to existing versions and jobs, and nothing that has expired comes back.

Space is freed when both times have passed: a job that read a version just before it expired holds that version, and all later
ones, for another day. Disks must therefore have room for 8 days of replaced and deleted data. A batch that still has a live unit
is rewritten by [compaction](#compaction) once a quarter of its units have expired, and not before.

A [tagged](../../docs/operations/users.md#versions-and-tags) version is kept until its tag is removed. It holds no other version back.

**How it works.** Ages are measured by the log's clock, which is the sum of the intervals between one leader's timestamps. While
anything is waiting to expire, the maintenance controller proposes an empty `collect` entry once a minute, or more often if the
retention times are short (`node/maintenance/gc/GarbageCollectionTrigger`). Otherwise it proposes none. The state machine
(`catalog/state/commands/GarbageCollection`) does the rest, a thousand rows at a time, or fewer if they are large:

1. It forgets expired jobs. Each job that remains *pins* its snapshot in each dataset that it reads.
2. It advances the *oldest version*, the first that a new job may ask for, by age alone.
3. It advances the *horizon* to that version, or to the oldest pin if that is earlier.
4. It removes the records of batches whose last unit was replaced or deleted at or before the horizon, and those of dropped
   datasets that no job pins and nobody can restore. That releases their pieces, halo supplements and hinted copies, and each node sweeps them from its
   disk (`node/maintenance/gc/PieceSweeper`), unless a backup holds them (`BackupHolds`).

A batch that a tagged version holds is set aside under that version instead of being removed (`TagTable`), and compaction keeps such units. It rewrites such a batch if tags need at most three quarters of its units (`TaggedBatchScan`). When the version has lost its last tag and no job
pins it, its batches are looked at again.

Collection cannot race with a job. A job's confirmation is a log entry too, so it either pins its version or is refused. And a
search of the catalog checks the horizon *after* it has read, in the store itself, so a search that has missed a batch is refused.

Cells are filed under a dataset's **id**: its name, and the number of datasets of that name that were dropped before. Manifests and
job records name ids, so neither can reach a later dataset of the same name. [The journal](../decisions/collection.md) has the
options.

## The size of the catalog

Every node has a full replica of the catalog on disk, in RocksDB. Only the datasets, the tile map and two caches are in memory.
The state carries a format number, and a node refuses to start on [one that it cannot run](../../docs/operations/upgrades.md).

| what | grows with | bounded by |
|---|---|---|
| Batch records and the time index | ingests | compaction and collection |
| Bucket statistics: the cells and tiles of a grid in one bucket, by which long jobs are planned | buckets | |
| Unit records | live steps and granules | |
| Datasets | their axes and variables; in memory too | [a limit](#limits-of-one-entry) |
| Splits | hot tiles; in memory too | [a limit](#limits-of-one-entry) |
| Jobs and their pins | jobs a second | `--keep-jobs`, and [a limit](#limits-of-one-entry) for large ones |
| The ages of versions | ingests a week | `--keep-versions` |
| The Raft log, and the entries kept for learners | | 20,000 entries or 156 MiB, whichever is less, and for the log up to as much again; a node that is further behind copies the files of the state |
| Checkpoints | | one mark of a few bytes: the state itself is the Raft snapshot |
| The ids of ingests, compactions, deletes, creations and drops, and of aborted ingests and refused requests | each of those | **nothing**: they keep a late retry from committing again ([the cost](#ids-that-stay)) |
| The job of each `--save` | saves | the drop of their dataset; and mostly a further save with the same start, once no kept version reads them |
| A tombstone for each delete, by which a late ingest is refused | deletes | the drop of their dataset |
| A tombstone for each dropped dataset, and for each replaced disk | each of those | nothing |

`./trixel bench catalog` measures the catalog at 3 million ingests; [the journal](../measurements/catalog-size.md) has the figures.

### Limits of one entry

Log entries are **metered**, like the gas of a smart contract. Every node applies every entry, and applies it again after a
restart, so an entry that cost too much would stop all nodes for good. Work and heap are therefore charged before they are spent,
in units that are the same on every machine (`catalog/state/limits/EntryBudget`). An entry that exceeds its budget is refused by
all nodes alike, with `LIMIT_EXCEEDED`, and changes nothing. The limits that can be checked without the state are also checked
before the entry enters the log. [The journal](../decisions/entry-limits.md) has the reasons and the figures.

| what | limit | remedy |
|---|---|---|
| Any entry | 32 MiB, and 8 MiB compressed; 320 MiB of heap, less whatever datasets and splits take beyond 88 MiB; 100 million steps of work, each about one look-up of a tile | |
| An ingest at one node, or a page of [a bulk ingest](../../docs/design/architecture.md#a-bulk-ingest) | About a million steps or granules, or 650,000 steps with bounds; 131,072 batches; 33 million pieces and copies | Fewer files at a time |
| A delete | About two million steps, or 250,000 that each have a batch of their own | A shorter range |
| A granule's name | 255 bytes | |
| A dataset | 2,097,152 rows and columns together; 1 MiB of variables, dimensions and options; 1,024 characters for a name or units | Several datasets |
| All datasets, with the dropped ones that are still kept | 10,000, in 128 MiB: about 200 global grids of 0.01°. Once there are named users, none may hold over three times what is left. | Drop some with `--purge` |
| The splits of one base tile | 16,384 tiles | |
| All splits | 160 MiB: about 450,000 of four children | None: splits are never undone |
| All kept jobs that have over 32 KiB of text and regions. A regions file that several share counts once. | 8 GiB | Simpler regions, or a shorter `--keep-jobs` |

The limits are part of the state's format, so they cannot be configured. They assume a heap of at least 1 GiB.

### Cost classes

A limit on each entry does not limit how many costly entries wait in the log ahead of a cheap one. So the leader admits proposals
by a multilevel feedback queue. Each proposal declares a **cost class** (`catalog/state/limits/CostClasses`), as a transaction
declares its gas. An entry that needs more steps of work than its class allows changes nothing, and its writer proposes it again
in a larger class. The leader has a queue for each class (`catalog/peer/ProposalAdmission`), and drops a proposal from it once the
caller has left.

| class | steps of work | proposals that start there | how many may be in the log and not yet applied by the leader |
|---|---|---|---|
| Small | 262,144 | Jobs, leases, most ingests | 256, and one that up to 128 proposals of jobs [share](../../docs/design/architecture.md#the-catalog) |
| Medium | 4 million | Manifests over 64 KiB, other commands over 512 KiB, collection, the installation of bulk ingests | One, followed by a rest as long as it took |
| Administrative | 4 million | Creating, altering and dropping datasets; deleting a range | Likewise |
| Large | 100 million | Manifests over 1 MiB, other commands over 8 MiB | Likewise |

Each queue holds 2,048 proposals or 32 MiB. A writer that finds it full backs off, and tries again until its timeout.

### Ids that stay

The ids of requests are idempotency keys, which keep a late retry from taking effect twice. An ingest's id is also how a node that
was away for months learns whether its pieces are committed or may be swept. So ids are never forgotten
([why](../measurements/catalog-size.md#ids-that-stay)). They take disk space on every node, but no heap.

| one row for each | bytes, before compression |
|---|---|
| ingest, compaction, delete, creation or drop that took effect | about 60, and the dataset's name |
| ingest that failed or whose client died | about 40 |
| `dataset create`, `drop` or `delete` that the catalog refused for its dataset's name | about 150, with the message |

An ingest a minute adds about 37 MB a year. A script that repeats a refused command each second adds 13 MB a day.

## Nodes and sites that come and go

Membership is dynamic. An operator changes only the member registry in the catalog; the federation then rebalances its slots by
weight, with the [moves](#how-the-tile-map-changes) described above.

A site's name stands for all its nodes. `status` shows each node's weight, slots and state, and how much has yet to move.

- **Members are in the catalog.** A configuration file lists the initial members, and some later nodes to contact. A new node
  adds itself to the registry when it starts; its certificate authorises it. Names are never used twice.
- **Weights** divide a site's slots among its nodes. With [more than three sites](../../docs/operations/growth.md#more-than-three-sites) they also divide the slots among the sites; with
  exactly three, each site holds everything, whatever its weight. However heavy it is, no node or site holds more than one copy of
  everything: its share is at most all of the slots.
- **A drain** returns when the node has no slot, no hinted copy and no seat as a voter. If it cannot be reached, its hinted copies count until their living holders have them.
  A draining node takes no more hinted
  copies. Its seat passes to a spare node at its site; if the site has too few nodes left, all the site's seats pass to another
  site. A drain is refused if the remaining nodes could not survive what `status` says the federation survives, so three sites of
  five must grow before they can shrink. A drain waits while too many other nodes are down for the copy rule. Small timeless datasets stay
  on the node until it is removed.
- **A removal** is one log entry, with completeness proofs that every slot meets the copy rule without the node. That also ends
  a dead node's hinted copies. From then on the node's receipts count for nothing, other nodes refuse its calls, and it stops.
  It is complete once [every member has revoked its key](../../docs/operations/operations.md#adding-and-removing-nodes).
- **A small federation tolerates more failures as it grows**, and never fewer. Seats change only when that gives a stronger
  copy rule (`catalog/placement/SeatPlan`), and some nodes go without one if that helps.
- **The stronger rule applies from the join that allows it**, and `status` gives it as `promised`. Until a tile's slot has moved, an ingest sends up to three copies to every site, where they stay as
  hinted copies, and compactions and splits of that tile wait. Until the seats have spread, a change is acknowledged only once enough nodes have applied it for `trixel recover` to find it.
  An ingest that is under way when the rule rises may be sent again.
- **The federation is not `fully_replicated` until the seats and every slot's holders meet the stronger rule.** That puts the rule in force, and no drain may weaken it afterwards.
  If more newcomers are down than the stronger rule allows, writes fail. Start those nodes, or drain them to call the growth off.
  Before `upgrade finalize`, only nodes of this release hold their work to the stronger rule, and a site's nodes all get seats, up to five.
- **No change of seats survives less than the seats before it**, whether the voters that are silent return or not (`ReconfigurationPlanner`). So the number of seats changes
  in one step, once every new seat has a live node; until then seats are only exchanged one for one, and a drain waits if no exchange is safe. The one exception is
  a drain that takes back seats whose stronger rule was not yet in force: it may go down to the rule that is.

The maintenance controller runs the **rebalancer** (`node/maintenance/rebalance/Rebalancer`), whose planner is a pure function from
the map and the weights to the next moves (`catalog/rebalance/RebalancePlanner`). A slot moves only from a node above its share to
one below, until all nodes are within 1% or 1.5 slots of theirs. A slot crosses to another site only if a site is 5% off its
share or must be whole. Among the slots that would do, the planner picks one that spreads the receiving node's slots over many
site peers (the other holder of a slot at the same site), and evens out its part of each period. About 32 MB are on their way to a
node at a time, in 4 to 256 slots. [The journal](../decisions/rebalancing.md) has the numbers.

Limitations:

- Add a new site's nodes together. The first node at a second or third site starts to take a copy of everything.
- Slots are balanced by number, not by bytes; splitting evens out the bytes. At 1,000 nodes each has about 25 slots, so loads
  differ by up to 6%, and weights below about 0.1 mean little.
- A node that is down keeps its slots until it is drained or [made up for](../../docs/operations/recovery.md#healing). If it then returns, it sweeps its old pieces and is filled anew.
- `member drain` counts arriving pieces as progress against its timeout, but its percentage counts only whole slots.
- Changing members takes [the operator's token](../../docs/operations/operations.md#the-operators-token).
- If all the initial voters lose their disks, and have a `node.yaml` from before any node joined, they find the federation only when a later node calls them.
  The bootstrap node waits for that, or stops after 10 s if it has lost the folder of its configuration too. It [does not bootstrap a second federation](../../docs/operations/operations.md#bootstrap). So copy the
  rewritten configuration files out to the nodes after a join.

