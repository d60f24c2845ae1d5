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
on the size of the rest. So long series miss the target. A row for each dataset and bucket, with the union of its footprints
and its cells, would spare planning the batches. It was not built: it would count replaced cells, and so change what the limits
refuse, and the scans of such a job load every batch anyway.

## A new node

A real process with a heap of 1 GiB and an empty disk, beside eight voters. It lacks 34.8 million pieces.

| | load | following the log | of which on a core | survey done | live heap |
|---|---|---|---|---|---|
| Pages gathered in a file, then written to a table (before `753f7f5`) | about 160 | 67 s | about 49 s | 225 s | 286 MiB |
| Written to the table as they arrive | about 170 | 129 s | not measured | 245 s | 287 MiB |
| The same, again | about 230 | state in place after 94 s | 44 s | | |

**The heap is met. The minute is not shown**: no run was under it, though the new node itself needs 44 s of processor time.
That the second way is faster is not shown either. It was kept because it lets the transfer overlap the writing, which had
taken 37 s and 21 s in turn, and needs 2 GB less disk. Sending RocksDB's own tables would need no work for each row, and is
the next thing to try.

In one of four starts at full size, two of the eight voters stopped answering pings some 10 s after their launch, logged
nothing, and had not recovered ten minutes later. They still stopped when told to. The cause is unknown.

## Found by reading, and changed before the first run

These have no "before" figures.

- **Gaps.** A node kept two arrays for each batch that it lacked, and each round of refilling copied all of them into a tree: by
  estimate over 700 MB here. Equal gaps are now shared, and a round walks them in place.
- **The survey** looked up every leaf of every batch in the map, some 700 for a global grid. It now remembers its own leaves for
  the last few periods (`OwnLeaves`), and keeps its batches out of the cache that jobs use.
- **A swath's summary**, which every ingest asks for, read the dataset's whole time index. It now reads the two ends.

## Left as it is

- **Each change of the tile map makes the nodes that it concerns walk all batch records**, and their sweepers all their
  ingests. The time index could name the batches of a split tile, but one that it missed would make a proof false.
- **The ids of ingests, merges and deletes are kept for ever**, some 50 bytes each before compression. To forget one, a commit
  would need an expiry date, and a late repeat after that could no longer be told whether it had happened.
