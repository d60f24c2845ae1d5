# Whole analyses against xarray

The aim was ten times the speed of idiomatic xarray with Dask and flox, on the same 8 cores. **Only the trend reaches it.**

## Method

`testing/bench/python/analyses.py` runs one node and xarray by turns, and checks that their results agree. The data is float32 on a
half-degree grid: 37 levels at 24 steps (231 million cells), and 720 days (187 million). xarray reads uncompressed files from the page
cache. The cores were shared with builds and tests throughout, so only large differences mean anything.

## Results

Medians of five warm runs, in seconds. The job's time leaves out the start of the client.

| analysis | job | xarray | xarray / job |
|---|---|---|---|
| zonal mean | 0.90 | 0.55 | 0.6 |
| trend for each cell | 2.5 | 17.3 | 7.0 |
| bilinear, to 1.4 degrees | 4.8 | 1.2 | 0.3 |
| conservative | 4.2 | 2.7 | 0.6 |

A node's first zonal mean took 4.7 s.

## Where the time goes

Shares of the node's Java samples, by JFR:

| analysis | largest parts |
|---|---|
| zonal mean | Unpacking, 32%. Draining `NarrowTotals` after every step, 30%. |
| trend | Exact sums of pairs, 49%. Finding group indexes, 14%. |
| anomalies | Draining the totals for each tile, 30%. Loading strips, 21%. |
| spell | Finding each cell's group, 19%, and its index, 18%. Finding its running values, 13%. |
| bilinear | Building weights, 14%. Group indexes, 12%. The chunk's box, 10%. Merging, 10%. |
| conservative | Group indexes, 24%. Building weights, 18%. Exact sums, 15%. |

The guess had been that exact sums would dominate. They do only for the trend. With daily data a tile has four steps, so all that is done once
for each cell and tile (its group, its index, its partial, its merge) is shared by only four values. That is the root cause, and
no kernel cures it. A scan would have to keep a trixel's totals by position across its tiles, and look up groups once at the end.
Regridding also builds its weights again for each chunk, here 90 times.

## After four small changes

Pairs of float32 values take a shorter exact sum, the general path keeps its group indexes from step to step, regridding looks up each
group once for a batch, and its box is computed once. They were not timed one by one. These are medians of three warm runs, at a load of
about 100 on 32 cores, so they cannot be compared with the table above. Only the trend has clearly gained.

| analysis | job | xarray | xarray / job |
|---|---|---|---|
| zonal mean | 2.7 | 1.2 | 0.5 |
| trend for each cell | 1.3 | 17.7 | 13.2 |
| climatology with anomalies | 8.6 | 14.6 | 1.7 |
| longest spell (against xarray, not xclim) | 6.5 | 2.7 | 0.4 |
| bilinear | 4.2 | 1.3 | 0.3 |
| conservative | 6.4 | 4.4 | 0.7 |

## With the scanner of series

[Its page](../decisions/series-scan.md) says what changed. These are a job's seconds on 8 cores of a quiet machine. The two commits took three turns each, on a fresh node.
The earlier had two warm runs a turn and the later four, which favours the later by up to 5%. Each cell has the median, and then the range.

| analysis | 6700c96d | with the scanner |
|---|---|---|
| climatology with anomalies | 3.12 (2.88 to 3.28) | 1.99 (1.79 to 2.18) |
| trend for each cell | 1.48 (1.45 to 1.60) | 1.06 (0.94 to 1.28) |
| longest spell | 2.68 (2.54 to 2.92) | 1.63 (1.56 to 1.83) |
| conservative | 3.10 (2.92 to 3.53) | 2.07 (1.87 to 2.21) |
| bilinear | 2.43 (2.24 to 2.52) | 1.82 (1.74 to 1.93) |
| zonal mean | 0.56 (0.52 to 0.61) | 0.53 (0.48 to 0.56) |

The zonal mean's gain is within the noise, and that job has since gone back to the earlier scanner, as has the climatology's stage. A node's very first job, the anomalies, took 6.0 to 6.7 s before and 4.8 to 5.1 s after.

On that machine, xclim 1.0.2 found the longest spell in 1.4 and 1.6 s, and the job beside it took 1.7 and 2.0 s: **0.8 times its speed**. The other comparisons there ran out of time.
They were made on the busy machine instead, at a load of 60 to 150 on 32 cores, with two warm runs each. All results agreed.

| analysis | job | xarray | xarray / job |
|---|---|---|---|
| trend for each cell | 0.9, 1.0 | 11.7, 12.6 | 12.4 |
| climatology with anomalies | 6.6, 4.8 | 12.8, 14.2 | 2.4 |
| conservative | 9.3, 8.4 | 12.5, 9.0 | 1.2 |
| longest spell | 6.4, 4.4 | 6.1, 4.2 | 1.0 |
| bilinear | 2.9, 2.8 | 2.2, 1.4 | 0.6 |
| zonal mean | 1.0, 1.2 | 0.45, 0.47 | 0.4 |

## A climatology of 12 GB

`TRIXEL_TEST_FULL_SIZE=1 .venv/bin/pytest testing/e2e/faults/test_large_stage.py` makes a stage of 12.3 GB: three entries for 12 months on 41 levels of a quarter-degree grid.
The four nodes of one site kept it, in a federation of 3 x 4 with heaps of 1 GiB. The job read all of it back and gave the exact answer in 189 s, at a load of about 170, with no retry and no byte between sites.

The field varies only in its southern 50 rows, so the stage took 1.5 GB of disk. Its pages moved whole: 24 GB within the site. A first attempt, which read the stage for two years, was stopped by a limit of five minutes on the whole test.

## The main job

`ScanBenchmark main` on one day, in millions of cells a second on one thread, under the same load:

| method | 517434b7 | with analyses |
|---|---|---|
| by turns | 594, 537, 628 | 552, 568, 477 |
| at the same time, same seeds, 40 rounds | 1016, 1025, 1018 | 1049, 950, 996 |

The second row's means differ by 2%, which is within the noise. A loss of a few percent is not ruled out.
