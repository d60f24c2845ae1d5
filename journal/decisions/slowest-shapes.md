# The slowest shapes, in the engine that we have

## The problem

[The row engine](row-engine.md) lost, so the targets had to come from `GridScanner` and `SeriesScanner`. The main job ran at 1.0 ns a cell on machines with AVX2 alone, twice the prototype's time.
Moving windows, quantiles by cell, pairs and running values took 10 to 650 ns a cell, where xarray takes 3 to 15 for most of them.

**The slow shapes gained 1.2 to 11 times. The main job gained 2%, and misses its target.** No peer and no whole job was timed.

## Method

Figures are nanoseconds of one thread's processor time for a driving cell, with `-XX:UseAVX=2` unless it says otherwise. They cover opening pieces, the scan and its partials, but no merge.
Each build had a JVM of its own with G1, and the builds took turns, job by job. Both gave the same bits in every run.

The machine was an EPYC **under a load of 45 to 120 on 32 cores,** which about doubles every time. Figures for the main job are medians of 40 to 70 turns, and good to about 2%. The others had 1 to 7 turns, and are good to about 15%.

*Hourly* data is `ScanBenchmark`'s, on a quarter of its trixels. *Daily* data is four years on 128 x 128 cells in long tiles, in steps of 0.01 K and 0.1 mm. The quantiles had 96 x 96.

## What each change gains

| change | job | before | after |
|---|---|---|---|
| **A window moves** (`MovingWindow`) | The mean of 25 hours; of 49 | 219; 188 | 20; 18 |
| | Rain's sum of 7 | 43 | 7.7 |
| | The greatest of 7; of 49 | 30; 116 | 14; 37 |
| | The mean of 3 x 3 cells at 3 steps | 38 | 25 |
| **Ranks share their first histograms** | Three interpolated quantiles for each cell, daily | 502 | 132 |
| **Pairs go to `SeriesScanner`** | `corr` of two datasets; `slope` against time | 39; 17 | 12; 8.1 |
| **Jagged diagonals,** with dense frames widened in one loop, and vector logic | The longest spell; the dry spell | 10.9; 18 | 6.5; 10.5 |
| | The sum of five lags; a difference in time | 14.6; 12.2 | 10.2; 7.8 |
| | Bilinear; conservative | 34; 21 | 29; 21 |
| **Vector logic** alone (`LogicLoops`) | `mean(if(not missing(p) and p > 1, t, 0))` | 10.2 | 7.4 |
| **Single steps go to `SparseAdder`,** and a row's sums to four totals | A zonal mean by day; by season | 4.5; 3.7 | 3.3; 2.7 |
| | The main job by hour | 2.0 | 2.2, which is within the noise |
| **A run lasts while its category does** | By season | 2.7 | 2.2 |
| **Rows are listed as they are decoded** (`WantedRows`) | The main job; on real-like rain | 0.709; 0.455 | 0.692; 0.440 |
| | The same with AVX-512, **which lose** | 0.574; 0.359 | 0.586; 0.374 |

The last change stays because the 180 machines have only AVX2. The windows' figures are from before their sums were kept in plain doubles. In a later run, with that, the mean of 25 took 14, and rain's sum 5.1.

- **A window takes out a step by reducing it again.** A ring of each step's sums would save that, but needs 48 kB a step. Now a sum's memory and time do not grow with its length, so it may have 400 steps, up from 25.
  That limit is by estimate: each rectangle of a tile first reduces one whole window. Extremes cannot be taken out, so those are kept, for up to 64 steps.
  The old code also visited a window's steps backwards, and so planned its canvas again for many of them.
- **Followers send nothing** for a group whose histogram the first rank has sent, from format 9 on. The merger takes a rank's own histogram if its count is complete, and otherwise the first rank's. So it reads both kinds of partial, even in one job.
- **Sliced ELLPACK had a loop for each slot,** which ran once where each cell is a group: counting took 1.8 ns a cell. Jagged diagonals need no padding, and no copy of the sums to go back to.
- **C2 in JDK 25 does not vectorise a loop that takes a double's bits,** so `if` and `missing` had been scalar, at 1 to 2 ns each.

## The main job

| share of the job's time on one thread | before | |
|---|---|---|
| Listing, unpacking and adding kept values | 18% | |
| Decoding the rain's bitmaps and headers, and listing rows | 17% | 13.5% now |
| Copying and checking the rain's blocks | 12% | |
| The mask: opening and testing it; carrying it | 15%; 6% | |
| Counts and groups | 7% | |
| Layouts, partials, the merge, pieces and binding | 25% | Less on a node, which shares layouts among tiles |

No loop has more than 7%, so halving any one gains 3%. [The roofline](row-engine.md#the-roofline-of-the-main-job) still stands: a quarter of the scan's time at most.

In the decoder of edges, the samples gather at the end of one chain: a byte, a table, two deposits and a subtraction. So we think that it waits after each mispredicted end of its loop, and is not short of instructions.
With AVX2 the JIT spends seven instructions on `compress` and nine on `trueCount`, which is why a scalar list of rows wins there.

## What failed

| trial | result |
|---|---|
| Strips of 16 columns with AVX2 (commit 3d5d4ed2) | Listing fell from 3.8% to 1.9%, and adding rose from 4.6% to 6.4%. |
| No bounds checks on vectors; no safepoints in counted loops; no spilling to vector registers | 1.01, 1.00 and 1.00 times the main job's speed; 0.98, 0.99 and 0.95 on real-like rain |
| Pairs in `SeriesScanner` under a filter that keeps a fifteenth of the cells | 15 against 6.9, so a job with `where` stays in `GridScanner`. |
| Pairs with running values there | Not tried. Release 0.3 gives those to `RunningScanner`, whose carries differ. |

## Which fast paths still earn their lines

Each was switched off in turn. **None was deleted,** and the main code grew by about 760 lines.

| without | lines | the job's speed |
|---|---|---|
| `ProductCollector` | 100 | 0.4 to 0.5, for rain times a partner |
| `unpackNarrow` | 25 | 0.85 to 0.89 on real-like rain; 0.95 to 1.0 on dense fields |
| `PlainPlanes` | 110 | 0.93 to 0.97 of the main job's |
| `ClassCounts.listBand` | 55 | 0.96 to 0.99 |
| Decoding edges on vectors, with AVX-512 | 27 | 0.98 |

The last two are the first to go if lines matter more than 2%.

## A wrong answer in the benchmark

One trial gave other bits than `PlainScanner`, in four groups. The benchmark had given a tile some of a partner's cells twice, and `PartnerGrid.pick` counted cells, so it stopped before it had them all.
We know of no way for a node to do that, but every other reader of partners allows it, and now this one does too.

## What is left

- **A quantile for each cell over many tiles** still takes 70 to 130 ns a cell. A tile's 64 values become some 28 buckets, which are written, sent and merged. Later passes test each rank on its own.
- **Fine groups** cost about 250 ns each by day of the year, and 140 when regridded. That is spread over the flush, the partial and the merge, none with over a third.
- **Windows in space, offsets, differences and the quantiles of the peers' benchmark are unchanged.** Half of a window's time is loading its canvas, and each block is opened twice.
- A pass over a register costs 0.3 to 0.6 ns a cell, since 2,048 doubles of several registers do not fit the first cache. Batches of 512 were not tried.
