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

## The main job

`ScanBenchmark main` on one day, in millions of cells a second on one thread, under the same load:

| method | 517434b7 | with analyses |
|---|---|---|
| by turns | 594, 537, 628 | 552, 568, 477 |
| at the same time, same seeds, 40 rounds | 1016, 1025, 1018 | 1049, 950, 996 |

The second row's means differ by 2%, which is within the noise. A loss of a few percent is not ruled out.
