# Accounting for a job's memory

## The problem

A job grouped by 100,000 overlapping regions killed all 15 nodes in 91 s. Jobs of 900 quantiles, and one of 2,500 cells on a very
fine grid, killed some too. Scans and merges did wait for a `MemoryBudget`, but asked it for a guess made from the job's text
alone, and a guess above the budget simply ran alone. Reading all the code that a job runs found many more such holes:

| what grows | with | now |
|---|---|---|
| A patch's sheets of regions, 16 KB each | overlaps | charged |
| Quantile histograms, as a chunk had at least 1,024 groups | quantiles | chunks may be smaller; charged |
| Wide exact sums, up to 1 KB each | the spread of the values | charged |
| Registers, filters and bins, 16 to 160 KB each | formulas, even repeated parts | charged |
| Patch headers, 500 B each | a tile's patches | only those in reach are kept; charged |
| Partners' caches, indexes, rims and summaries | joins x layers | charged |
| Decoded positions of every patch of a tile | a swath's density | held softly |
| Parse trees, outlines and their indexes | the text, the regions | charged, and parsed on a shared core |
| Plans and axes held by waiting calls | calls | counted in a pool; `OVERLOADED` beyond it |
| Blocks that mergers send ahead of a slow client | calls x mergers | counted; beyond that the entry node merges for itself |
| Kept chunks: their index, and unfinished files | submissions | bounded in number and in bytes |

## Options

1. **Estimate beforehand, and refuse.** `explain` could then tell. But the worst case is far from the usual one: a sum takes 16 B or
   600 B, a `cell` join's caches 1 MB or 40 MB. It would refuse jobs that fit, or starve the main job of lanes.
2. **Catch `OutOfMemoryError`.** It may strike any thread, the catalog's too, so the node cannot be trusted afterwards.
3. **Count a thread's allocated bytes.** That needs no edits, but counts garbage, of which a scan makes far more than it keeps.
4. **Charge as memory is taken**, as Trino and Spark do. It is close to the truth, but each place must be found by hand.

We chose 4, with [a second defence](poison-jobs.md) for the places that were missed. The account is a scoped value, as `Pause` is, so
it needs no parameter in a hundred constructors.

**When an account cannot grow.** Waiting while holding memory deadlocks. Trino blocks and then kills a query; Spark spills. Our
tasks are cheap to repeat, since a lane sends its partial every 2 s. So the task gives everything back, and queues for twice what it
lacked. It fails only if it would not fit alone, so the verdict does not depend on load, and no other node need be tried.

**Shares.** Scans and merges have 1/6 of the heap each, and parsing and summaries 1/12, each with a quarter more for small jobs.
Plans in use have 1/12, relayed blocks 1/24, and the caches of headers, plans and summaries 1/24, 1/64 and 1/64. That is 72% if all are
full at once. Scans and merges had 1/4 and their reserves, which left no room for the rest.

## Measured

`ScanBenchmark`, one day, 12 rounds, two JVMs each, side by side on 32 cores with a load of 50 to 120. Million cells/s:

| job | before | after |
|---|---|---|
| main | 1,838 and 1,942 | 1,991 and 2,070 |
| weighted | 817 and 1,005 | 869 and 982 |
| dense masked | 624 and 1,330 | 1,122 and 1,404 |

So no change shows through the noise. That benchmark has the charges and pauses, but no budget behind them.

Twenty hostile jobs ran twelve at a time on two nodes of 512 MB: 900 variables, 8 to 20 searches of a swath of 4 million cells,
windows over the globe, 50 quantiles by level-20 trixel, and 150 large results that nobody read. No node died. Outside the searches and windows,
at most 81 MB was live after a full collection.

## What went wrong, and what is left

- We expected the scans to be what ignores a cancellation. It was the result's layout: finding each entry's units took time cubic in
  the variables, and kept ten threads busy for a minute after their calls had gone.
- Charging headers was not enough for the fine grid: one piece's header alone passed the limit. A long header is now read with a filter.
- Search indexes and positions are held softly, and are not charged. They cannot cause an `OutOfMemoryError`, but the searches above
  filled up to 457 MB with them, and the full collections that follow slow the whole node. Indexes have since got
  [a pool](memory-preemption.md#what-a-second-check-found).
- An independent check killed a node with ten joins that reached over 5,000 buckets: each listed all its rim's sources at once. They now go in waves.
- It did the same with four plain jobs over 500,000 buckets, whose plans listed every bucket. Those now come in pages. So, since, do
  [a swath's batches](#paging-batches).
- With many budgets filled at once, the node always recovered, in six runs, but its heap was full and up to 90% of the time went to collections.
  They now have [a parent budget](parent-budget.md).
- Cutting a rim for another node is bounded only by the cores and the size of a piece.
- A merger charges four times its largest partial. Many scanners that all send large ones at once could pass that.
- A chunk holds all regions, so many regions times many aggregates is refused, though it could be cut.

## Paging batches

A plan loaded all the batches of a swath, or of buckets that changed since its snapshot, and kept them while its merge waited. Each takes about
500 B, so two million small ingests would fill 1 GiB. We knew this from reading; no node was killed with it.

| option | verdict |
|---|---|
| Charge them all | A job over some 300,000 batches would be refused, though it needs few at a time. |
| Outlines for swaths too | A new table, and the estimate needs each batch's footprint. |
| Pages of so many buckets | A sparse dataset has millions of empty ones, and a dense one too much in each. |
| **Pages of about 1,024 batches, ended at a bucket; what is loaded is charged** | Chosen. The time index gives a page's end without loading a batch. |

The cache of answers was a loading cache, which hands one caller's exception to all who wait. A charge may throw, so they now wait for a lock.

Paging has a price. A chunk of over 16,384 tiles is listed again as it is scanned, and compaction can meanwhile add or remove tiles in which the job sees no
cells, which would upset the counts of tiles. That could already happen beyond a grid's first 1,024 buckets. Each wave is now compared with a checksum
from the first listing, and the chunk begins again if they differ (`TileListing`). No test races a real merge against it.

## Granules that span thousands of buckets

Five swaths of 56 granules, each with a cell in 25,000 buckets, have batch records of 3 MB. Before listings were charged, 120 sums over them ran their entry node of 1 GiB out of memory
in 43 s, with 921 MB live. Since then the same attack keeps it at 270 to 300 MB for 150 s. But no such job ended: one alone did not in 40 s, as a dataset's 180 MB of records outgrow the cache and are
parsed again for each bucket. Three of five small jobs at that node timed out meanwhile. Both are left open; a record should be loaded only as far as the times that are asked for.

The node was also still busy four minutes after the clients had left. A merge asks for each tile's stand-ins, each a search of seconds, and did not look for its cancellation in between.
A search now looks before each record.
