# The catalog at 3 million ingests

The targets: with 3 million ingests and the tile map of a 2.4 PB archive, a small job is planned in under 20 ms, a node stays
within a heap of 1 GiB, and a new node follows the log within a minute. `./trixel bench catalog` measures them.

**Every figure here is from a machine of 32 cores that was shared, at a load of 80 to 240.** Wall times are therefore too
long by an unknown factor, and processor times are given beside them. The page cache was warm. Each is a single run.

## The state

28 datasets, an ingest for each step or granule and nothing compacted, which is the worst case; 300,000 splits; and the 1.86
million jobs that 20 a second leave behind. It takes 1,154 MiB of disk, and 2.1 GB on the wire. Opening it takes 4.9 s, nearly
all for the tile map, and leaves 88 MiB on the heap. The ingests are committed through the real state machine, but as a
federation of one node: checking 180 receipts for each would only have made the wait longer.

## Planning

Parsing, binding, the estimate, and each chunk's leaves with their holders; not the log write. Places and dates are drawn
evenly, so "cold" finds next to nothing in the catalog's caches. In ms, at `47cd853`:

| job | runs | cold p50 | p99 | on a core, p50 | p99 | warm p50 | p99 | under 20 ms? |
|---|---|---|---|---|---|---|---|---|
| Regional map, 10 hours to 40 days | 1,000 | 1.5 | 25.3 | 1.4 | 11.8 | 0.5 | 4.9 | on a core, yes; **not by the wall clock at p99** |
| Swath job, an hour to two days | 1,000 | 1.5 | 12.3 | 1.3 | 7.8 | 0.4 | 4.6 | yes |
| A point's year, hourly ingests | 50 | 82 | 164 | 71 | 127 | 6.6 | 29 | **no** |
| A point's 30 years, hourly ingests | 1 | 4,690 | | 4,349 | | 3,673 | | **no** |
| The same, compacted to a batch a bucket | 1 | 834 | | 247 | | 54 | | **no** |
| The same, its batches cached | 100 | 20 | 124 | 12.8 | 19.2 | 19 | 74 | on a core, barely |

Planning costs 8 to 16 µs for each batch in the job's time range, over half of it in fetching the record, and does not depend
on the size of the rest. So long series missed the target.

### Outlines

A row for each grid and bucket (`state/Outlines`) now sums the live batches' cells and bytes, and counts for each trixel how
many have a piece there. A job loads batches only for the buckets at its two ends, and for those that changed after its snapshot.

It was first rejected, since a union of footprints cannot forget a replaced batch and would change what the limits refuse. Counts
can, so the tiles are the same as by the batches. So is the estimate, unless a batch skips a bucket that others fill. Shares
rounded one by one were tried first, and made 518,400 cells 518,401. Each commit of a grid now rewrites a small row for each bucket.

Measured on a smaller state, as the full one could not be made in time at a load of 300: the same 30 years of the driving grid in
263,000 ingests, 30,000 splits, and next to nothing else. Earlier jobs had left some of its batches cached. In ms:

| job, nothing compacted | runs | on a core, p50 | p99 | before, p50, at full size | wall p50 | wall p50 at a load of 30 | p99 |
|---|---|---|---|---|---|---|---|
| Regional map | 1,000 | 1.0 | 3.0 | 1.4 | 1.2 | 0.8 | 2.0 |
| A point's year | 50 | 1.8 | 7.5 | 71 | 7.2 | 1.3 | 7.2 |
| A point's 30 years, the first time | 1 | 9.7 | | 4,349 | 47 | 7.0 | |
| The same, again | 100 | 8.5 | 10.1 | | 49 | 5.0 | 10.5 |

So the target is met on this state; at full size that is yet to be shown. Swaths have no outlines.

## A new node

A real process with a heap of 1 GiB and an empty disk, beside eight voters. It lacks 34.8 million pieces.

| | load | following the log | of which on a core | survey done | live heap |
|---|---|---|---|---|---|
| Pages gathered in a file, then written to a table (before `753f7f5`) | about 160 | 67 s | about 49 s | 225 s | 286 MiB |
| Written to the table as they arrive | about 170 | 129 s | not measured | 245 s | 287 MiB |
| The same, again | about 230 | state in place after 94 s | 44 s | | |

The heap was met, but not the minute, so a node now copies **the files of a RocksDB checkpoint** (`store/Transfer`). That takes no
work for each row, and sends the 1.15 GB that are on the disk. The receiver checks every block's checksum, and that no table is
missing, before it swaps the folders. The price: a sender whose disk is full cannot make a checkpoint, and readers of the
receiver's catalog wait while it is reopened.

With the full tile map, 11,000 ingests, and random rows to fill the state to 1.2 GB, the new node **followed the log after 10.3 s**
(one run, as the load fell from 300 to 85). The copy should depend on the bytes alone, but the real state has not been timed. Two runs before that
measured nothing: the whole log was still kept, so the node copied no state. The benchmark now refuses to run so small.

The benchmark itself, with `--ingests 150000` at a load of 30, took 57 s. No kind of job took over 4.1 ms at p99, and the new node
followed after 2.8 s.

The hang of two voters in one start has [its own page](../bugs/pinned-carriers.md).

## After a split

The survey and the sweeper walked all batches after each change of the map. After a split they now ask the time index for the
ingests around its period. A batch that it missed would make a proof false, and a manifest may name tiles at any distance from
its times. So the catalog notes the greatest such distance for each dataset, and the search is widened by that or by the halo.
The gain was not timed.

## Found by reading, and changed before the first run

These have no "before" figures.

- **Gaps.** A node kept two arrays for each batch that it lacked, and each round of refilling copied all of them into a tree: by
  estimate over 700 MB here. Equal gaps are now shared, and a round walks them in place.
- **The survey** looked up every leaf of every batch in the map, some 700 for a global grid. It now remembers its own leaves for
  the last few periods (`OwnLeaves`), and keeps its batches out of the cache that jobs use.
- **A swath's summary**, which every ingest asks for, read the dataset's whole time index. It now reads the two ends.

## Left as it is

- **A move of a slot still makes the nodes that it concerns walk all batch records**, and their sweepers all their ingests: a slot
  has tiles in every period.

### Ids that stay

The ids of ingests, merges, deletes and refused requests are kept for ever. We looked for a bound again, by argument only.

| option | why not |
|---|---|
| Forget ids after a time | A frozen client or entry node may repeat its commit at any time. It would commit twice, and name swept pieces. |
| Each request carries the log's index at its start, and older ones than a floor are refused | Safe for commits, but the refusal cannot say whether the first try took effect. Every request needs a read of the catalog first. |
| The same, for the sweeper | It asks the fate of each ingest on its disk. A live ingest's id must stay, and an unknown id means "still open", so a node that returns would bar each forgotten one with a new row. Ids would have to carry their age, and every piece's key with them. |

So only the ids of collected and merged ingests could go, at about 50 bytes each: 150 MB for 3 million by estimate, on disk
alone. That does not pay for a new way to lose data.
