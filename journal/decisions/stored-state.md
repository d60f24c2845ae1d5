# What stored data costs a node later

Earlier attacks sent large requests. This time we read the code for what small requests can leave behind. Each of the first four
ran a real node of 1 GiB out of memory, with the ordinary token alone, and none does now.

| attack | cause | fix |
|---|---|---|
| Nine ingests that declare one cell and send none, into a grid of 2 million rows | Each cutter made sines and cosines for all the axes: 144 MB, against a reservation of 3.4 MB | They are made for one block at a time. An ingest also reserves twice its dataset's size. |
| 49 widenings of that grid's halo, by a millimetre each | Each decoded the dataset anew. `GridShares` is bounded by count, and its keys kept 16 MB of each copy alive | An altered dataset shares its schema with the old one, and the keys hold a token instead of the grid. |
| 135 widenings of a dataset of 65,536 variables, with a job after each | Cached plans kept each copy, and weigh only vast grids | The shared schema. |
| 130 such datasets, each created, read by a job and dropped, with `--keep-jobs 1s` | The same plans | The cache holds them softly. 170 rounds now pass. That takes four minutes, so the suite has no test of it. |

We expected angles by block to slow cutting down. Mapping a global grid to trixels took 10, 21 and 36 ms before, at 2°, 0.25° and 0.1°,
and 5, 14 and 31 ms after: the best of 40 on a busy machine, which shows only that it is no slower.

Weighing every plan by its datasets was the other choice for the last attack. A plan on a 0.1° grid would then weigh 142 KB instead
of 12, and the cache would hold about 110 of them instead of 1,300, for memory that they share with the catalog.

## Found by arithmetic

These have unit tests that fail without the fix, but were not tried on a real node.

- **Repair listed all that a batch lacks.** 8,192 pieces under a halo of 256 buckets have 2 million rims, at about 100 bytes each in the survey and
  again in the refill, and a coarse grid's neighbours multiply that. It would recur at each start. They are now counted, and fetched 4,096 at a time.
- **The scrub read a whole header**, outside any budget. A patch of 25 bytes takes 400 in the heap, so a rim of 16 MiB takes 270 MB, and one may
  have 64 MiB. It now verifies a patch at a time.
- **Kept chunks were bounded by the room at the node's start**: up to 12 GiB, while pieces leave a reserve of 1 GiB. Now each frame
  is written only if there is room beyond the reserve. A chunk that is not kept is computed when it is fetched.

## Many widenings over large batch records

A later attack, again with the ordinary token, stored batches whose records take 1 to 2 MB of heap each: swaths with one point in each of
20,000 buckets, and grids of 100,000 steps. It then sent 186 `alter` calls at once. A node of 1 GiB ran out of memory over a minute after
the last call had ended. **The attacker saw that exit once, while a heap histogram was being taken, and had no minimal reproduction.** We
reproduced the full heap, but not the exit. A thread dump and the code showed four causes.

| cause | fix |
|---|---|
| A node admits about 60 `alter` calls, and each starts a backfill on every node, with a page of records that no budget charges | Three backfills run on a node at once (`Backfills`). The others wait, and hold no record. |
| A backfill read every dataset's records | It finds its own dataset's in the time index, and loads one ingest at a time. Only ingests and merges that come meanwhile are read by pages. |
| A walk with nothing to gather never blocked, so it never saw that its call was cancelled. One whose halo was superseded read on to the end | Each walk checks for an interrupt at each batch. A backfill also checks its halo: at each rim, and every second while it waits. |
| Backfill and refill collect 4,096 rims or pieces to share calls, and each keeps its batch's record alive: up to 4,096 records | They also stop collecting at 16 MiB of records. |

Our first guess was that pages were bounded by stored bytes. They were already bounded by heap, at 8 MiB plus one ingest. What had no bound
was their number. The survey, refill, scrub, sweep and compaction are background loops, whose number no client can raise.

Three nodes of 1 GiB held 30 such swaths and 6 such grids, and got 186 calls with a deadline of 30 s. This is one run of each build, on a busy machine,
and the first node's figures:

| | before | after |
|---|---|---|
| live heap at rest | 71 MB | 65 MB |
| live heap, asked for 15 s into the attack | 759 MB, answered a minute later | 166 MB |
| live heap, asked for 5 s after the last call | 766 MB, answered 45 s later | 91 MB |
| backfills still running then | 57 | 0 |
| full collections, with those that measuring caused | 78 | 6 |

Charging the pages to the parent budget was the other choice. A backfill would then hold a lease while its rims wait for more of the same budget,
which can deadlock. Sharing one walk among equal requests would not help against halos that differ by a millimetre. The price of the
semaphore is that three long widenings make a fourth wait. `BackfillsTest` fails without the semaphore, the limit on bytes, or either check.

## Every call and background task

Each attack so far found one more case of the same thing. So we walked every client's call and every background task, and asked what bounds it in the worst
state that valid requests can build. Three findings stopped a lone node of 1 GiB on four cores, with the ordinary token. The state was swaths with one point in
each of 8,000 buckets: a record of about 1 MB, for a request of under 200 KB. These are single runs, and the later ones had the larger state.

| attack | cause | before | after |
|---|---|---|---|
| 60 jobs over six datasets of 50 such swaths | Listing a chunk's tiles loaded up to 64 MiB of records, for any number of chunks at once | Out of memory in 43 s | At most 341 MB live |
| 16 splits of 32 tiles each | Weighing a tile listed all its batches, for all 512 at once | Out of memory after the calls had ended | At most 119 MB live |
| Two ingests of one cell beside 950 such swaths, with `--quiet 0` | Compaction loaded every batch that overlaps the bucket before it chose the small ones | Out of memory, with no call open | It merged the two |

The first had been documented as a limit of 64 MiB. We had not asked how many could hold that much at once.

| what | its bound now | shown by |
|---|---|---|
| Listing a chunk's tiles, and their distinct trixels | Charged to the merges' budget. Only a small listing is kept while the merge waits; a larger one is made again. | a real node, tests |
| Planning inline | Abandoned at 4 MiB, and begun again under a budget | a test |
| Weighing tiles | Four at once, and one record at a time, in two passes | a real node, a test |
| Compaction | 4 MiB of candidates, and the bucket stays due; 262,144 leaves | a real node, a test of the first |
| Walks of the catalog | Pages of 4 MiB that may end within an ingest; serials in a bitmap of 2 MiB | a test of the first |
| A wiped node's gaps | 16,384 listed, and one sum for each 16,384 entries of the log | a test of the sums, not of the heap |
| Hand-back | 16,384 leaves at a time | a test |
| A loader's commit | Its parsed seals borrow from the parent budget | a test |
| A log entry | 320 MiB, less what datasets and splits take beyond 88. That leaves it 120 MiB at least. | a test |
| The sweep's ingests, leases and loans | 65,536 of each; beyond that it looks at all ingests | reading only |
| Leaves that a survey remembers | 65,536 | reading only |
| Reports of heat; reads of a job's record | Two of each at once. A race of 600 small submissions with one of 15 MB did not stop a node before. | reading only |
| The log | Two files of 32 MiB | a test |

Upkeep has fixed limits rather than leases, for the reason given above: it would hold one while it waits for more. For gaps we first thought of listing only the oldest, and
walking the rest again when those were filled. That takes time in the square of their number, and a move would look stalled meanwhile. For the sum of 1.2 GiB, one
lower limit on datasets and splits together was the other choice. But splits are never undone, so a client could then have shut out new datasets for good. For the log, a limit
on its rate would have let a client drown real warnings, and still grown without end.

## The catalog in the disks' reserve

Pieces stop at the reserve, but the catalog did not. We left five nodes just their reserve, 24 MiB of 96, and submitted jobs of 100 KB with the ordinary token.
All five stopped voting. Now such jobs are refused within a moment, jobs of 30 KB when they have used their quota, and no voter stops.

| option | why, or why not |
|---|---|
| A fixed quota on stored jobs, below the reserve | The 8 GiB of large jobs would shrink to some 200 MiB on disks that have terabytes free. Commits and deletes would still have no limit. |
| The proposer or the leader checks its own disk | It may be the one node with room. And if another program has filled the disks, small jobs should go on in the ballast's room, so free bytes alone cannot decide. |
| Refuse only large requests | 30,000 jobs of 30 KB are a gigabyte too. |
| Limits as soon as any voter is full | One disk would stop every ingest. |
| **Voters report full disks through the log, and quotas begin when the sound ones are no majority** | Chosen. Every node decides alike, and the count survives restarts and elections. |

A refused entry still takes room in the log, so the same check runs before a command is proposed. The check on applying covers what was on its way.
A stored byte is also in Raft's log, among the recent entries and in RocksDB's own log for a while, which is why the quotas add up to only an eighth of the reserve.
Expired jobs give their bytes back, or a full federation that is only read would stop answering for good.

Three nodes with disks of 2 GiB, so a reserve of 512 MiB, began with 560 MiB free, and 16 clients submitted as fast as they could. Jobs of 200 KB were refused
at 503 MiB free, and an ordinary job then ran. Jobs of 30 KB were refused at 423 MiB, and a delete then worked. That is one run.

## A scan's list of tiles

This was found by arithmetic, and not tried on a real node. A tile is some 25 bytes in a request, and by our count of its objects up to 384 once it is decoded and queued. A
request has up to 16,384, so the 64 MiB that other nodes' requests may take could become a gigabyte, and requests of under 32 KiB were not counted at all. The lists now have
two pools: 1/12 of the heap, and 1/32 for lists of up to 1,024 tiles. Counting each request 15 times over was the other choice, but would also have multiplied a
quantile's question, which does not grow. Charging the lanes' budget would have missed the scans that wait for it, which are the many.

## The last attack

A sixth independent check, at `03c73cf`, had the protocol, both tokens and the job limits, and nodes of 1 GiB. It tried floods, slow readers and a lying loader, and two of the fifth
check's three attacks again at a smaller size. It compared over 2,900 jobs with the reference. It got no wrong answer, lost no data and stopped no node. It left out the attack on the disks'
reserve, above. It did find that 7 of 15 very large ingests at once ended with `CATALOG_UNAVAILABLE`, where `OVERLOADED` would be truer.

## What is left

- The quotas on the catalog have [limits](../../docs/operations/overload.md#full-disks). Only floods of jobs were tried on real nodes, at one site, and none with a reserve of 1 GiB.
- Time is bounded less well than memory. Finding a rim's sources takes time in proportion to its batch's periods, so a survey of the batches above takes minutes. Compaction
  reads 4 MiB of records a second, and took between four and seven minutes to reach the two cells. Every request that names a large job reads its whole record, and others wait behind it.
