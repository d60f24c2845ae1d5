# A scanner for groups with few values

## The problem

A zonal mean, regridding and the longest spell ran at 0.3 to 0.7 times the speed of xarray ([measurements](../measurements/analyses.md)). With daily data on a half-degree grid,
a tile has 2,000 cells and four steps, and two years have 23,040 tiles. Profiles showed that most work was done once for each cell and tile, and so served four values:
building regridding weights again for each of 90 chunks (20%), hashing each cell's position to find its running values (13%), and gathering a normal and draining totals for each tile (26%).

## What was built

`SeriesScanner` was built as one path for all of them.

- **One layout.** A `GroupMatrix` is a sparse matrix in sliced ELLPACK form, so each lane of a vector adds up one group. A group for each cell, a row, and a regridded cell differ only in their lengths.
  Three scanners, one for each, were the first plan. They were not built, since the kernels were plainly not what took the time.
- **Exact sums in lanes.** Each lane keeps a double-double. If any lane would round, the step's values go to `ExactSums` one by one.
- **Work is kept.** A matrix lasts for the job, in a cache of the process. Totals and a partner's values last from tile to tile of a trixel.
- **Running values are carried by footprint**, as arrays beside a row bitmap, and no longer with a key for each cell.
- **Small tiles share a turn on a core** (`ScanService`), up to 60,000 visits. Chunks of steps follow the buckets, so a regridded chunk reads two buckets and not three.

## What each gained

These are the node's processor seconds for one warm job, without the compiler's, at a load of 200 to 250 on 32 cores. Each is one run, and good to about 15%.
Every result had the same checksum throughout.

| | zonal mean | anomalies | spell | bilinear | conservative |
|---|---|---|---|---|---|
| before | 3.1 | 19.5 | 16.4 | 15.3 | 20.0 |
| the scanner | 2.4 | 12.0 | 9.6 | 12.6 to 14.4 | 13.2 to 15.2 |
| and shared turns, with chunks that follow the buckets | | 8.3 | 7.7 | | 11.3 |

The second row also has `if` and `missing` without branches, and the third three small savings of allocation. Merging a sum's low parts without first trying its high part came later, and was not timed alone.
Merging sums had been 12% of a conservative regridding.

## Where it lost

At first it also took means by cell or by row without a join. One node sees every tile of a trixel, but a node of a large site sees only a few, and must still build the matrices.
These are nanoseconds for a value on one thread, `GridScanner` first and this scanner second, for 96 days on a quarter-degree grid. Each is the best of four runs on a busy machine.

| tiles of a trixel that a scan sees | 1 | 3 | 24 |
|---|---|---|---|
| rain, by cell | 13.3, 15.6 | 5.8, 6.3 | 3.8, 3.0 |
| temperature, by cell and month | 13.7, 20.2 | 16.5, 14.8 | 8.1, 7.5 |
| rain, by row | 3.2, 7.5 | 2.4, 4.7 | 2.0, 3.0 |
| temperature, by row | 3.2, 7.6 | 2.5, 4.1 | 2.5, 2.8 |

So those jobs, the zonal mean and the climatology's stage among them, have gone back to `GridScanner`. All other figures for the zonal mean and the anomalies were taken before that.

## Wrong guesses

The guess was that those seconds were swollen threefold by the load, and that a quiet machine would show the jobs at 0.4 to 0.6 s. It showed 1.6 to 2.1 s: the processor times had been true.

The zonal mean was expected to gain fivefold, and gained 5% of its wall time. A patch of this grid has some 400 cells in 20 rows, so opening a frame and looking up its groups cost as much as adding it.

## What is left

The profiles are now flat: no method has more than 12%. The loops that decode and add are about 15% of the anomalies and 10% of a regridding.

| job | where the rest goes |
|---|---|
| anomalies | Loading tiles, 27%: some 50 microseconds for each, in look-ups, read plans and the stage's pages. The collector, 10%. |
| spell | Each of 92 rounds a year indexes, writes and merges every group, and carries every value: 40%. The job allocated 10 GB before turns were shared. |
| regridding | 24 million groups, each with two exact sums and two counts, are indexed, written, merged and finished: 36%. The job allocates 7 GB, and a chunk's 4 MB arrays keep the collector marking, 16%. Compressing a bilinear result, 12%. |

Ten times xarray would be about one processor second for a spell or a bilinear regridding, or 45 microseconds a tile, which is what loading a tile takes now. So no kernel can reach it with tiles of four daily steps.

**Not built: chains of tiles.** A holder could run a trixel's values through many buckets in one request, which would remove the 40%. But consecutive buckets lie on different nodes, so only a site of one or two nodes would gain.

**Not built: finishing groups at the holder.** Most regridded cells lie wholly in one tile, so their value could be sent in 8 bytes, with no state at the merger. That is the next step for regridding.
