# The lazy array: a graph of numpy's steps under xarray's own classes

## The problem

Of 58 everyday expressions the client gave xarray's answer for 11. [The prototypes](xarray-track.md) showed that only a real DataArray runs real code, but the best of them
put 21 on the nodes, and took 1.2 s to build a mean by day of the year. The aim was 52, without writing 47 methods.

## The design

xarray keeps the labels, and aligns and broadcasts. What is left for the values is numpy's steps on positions, and those are few.

| step | what it covers |
|---|---|
| `View`: for each axis of a source, an array of positions | `sel`, `isel`, points, transposes, broadcasts, alignment, `shift`, `roll`, `pad`, `diff`, `stack`, windows, `interp` |
| `Cellwise` | Operators, ufuncs, `where`, `clip`, and a choice between the parts of a concatenation |
| `Reduced`, with keys | Every reduction and every kind of group. xarray says which group a step is in, so no calendar or frequency has code of ours. |
| `Scanned`, `Windowed` | `cumsum`, `ffill`, `cumulative`, and long windows of time |
| `Opaque` | Anything else that xarray can defer. A numpy function that is not known is called at once. |

A reduction becomes a job (`lazy/lowering.py`) by one rule. One view drives, and each axis without a time or a place of its is a loop. Every other view is compared with the driver's labels.

| its labels are | it is read by |
|---|---|
| the same | the same cell, or a join by `cell` |
| so many rows or columns away | an `offset` join |
| up to 60 steps earlier | a chain of running values |
| the period that holds the step | a join `within: bounds` |
| anything else | a stage in which that dimension is a level, and a `select` by formula |

The last row makes the rule complete: forecasts against their truth, a covariance matrix and a rolling median all run without a line of their own. It is also the slow one.
A local array becomes a formula of the coordinates (`lazy/tables.py`). Formulas are guessed, such as a straight line in `month` or `cos(lat)`, and checked against every value. Failing that it is a search of nested `if`.
Groups are likewise checked against a job's own periods, cycles and new grids, and are otherwise classes. No Java changed.

## Options

| question | options | choice |
|---|---|---|
| What holds the values | Dask, as in the prototypes, costs 3 ms a group and hides the steps. A plain duck array stays lazy after `compute()` of what `xr.where` gives. Making it `ExplicitlyIndexed` too computes it at every `.data`. | A duck array with a chunk manager, which is xarray's own way in. It costs `dask="parallelized"` in `apply_ufunc`. The last two were judged from xarray's source, and not built. |
| Groups of xarray's own class, and `map` | One job for each group, as the prototype's 220 for `5D`. | `lazy/joining.py` concatenates graphs of the same form into one reduction with a key. The subclass skips xarray's loop altogether. |
| Programs for 0.3.0 | Derive omitted limits and further saves from the graph; or take each step on the old look-alike too. | The second, so those programs compile to the same text. It is two paths, which is the design's main debt. |
| The snapshot of a graph | The newest at `compute()`, as for a job's own spellings. But labels are fixed when a dataset is taken, and some steps are computed as they are built. | The newest at which any operand was taken from the store. So one result never mixes versions. |
| Longitudes of a result in memory | From -180, as documented, with local operands relabelled on the way in. `x.isel(time=0).compute() - x.mean("time").compute()` would still lose half the globe in silence. | The file's own. It is in the changelog. |
| Small reduced values | Always a stage. | numpy finishes up to a million, and reductions of the same cells share one job. The chains' test forces stages, to cover both. |
| Scans along levels, and `bfill` | Running values go only forward, along time. | A sum over a further loop, whose work is the square of the axis. It is used up to 64 places, and beyond only if fetching would be refused. |

## Wrong guesses

- xarray's own `rolling` was to serve, by unrolling its windows. Formulas are written as trees, and 31 steps passed 10,000. `lazy/windows.py` now writes the terms, and a large part becomes a stage.
- The first count of 54 on the nodes was one too high. `idxmax` had fetched every cell, as if they were the answer. Now only `compute`, `values` and `to_*` count so.
- A test grid of 30 cells round the globe, with a step every 11 days, took over 250 processor seconds for 24 chains. The work goes by tiles and buckets, and not by cells.

## Coverage

| expressions | xarray's answer | on the nodes | wrong |
|---|---|---|---|
| The 58 that the design was made for | 58 | 56 | 0 |
| 84 others, written afterwards, at their first run | not run | 55 at most | 0 |
| The same, once the kinds of gap were mended, from several runs | not run | 78 | 0 |

The two that fetch cells are a user's own function, and a model along a track. Gap filling counts as on the nodes only by the quadratic job, which is refused on large data.
xclim's heat waves, TX90p, SPI, growing degree days, dry days and Rx5day give the same as on files. Four run without a cell, and TX90p's percentiles fetch them.

## Speed

**The target is missed.** Each expression was to be as quick as xarray from files, and their median three times as quick. The median is 0.68 times, and 11 of 34 are as quick.

These are processor seconds from one run each of `testing/bench/python/everyday.py`, at 200 million cells, with the changes to the scanners of the same release. One node had 4 processors, no reuse and no trained cache.
xarray read uncompressed float32 from the page cache, with numbagg. Both first ran on a corner of the map. The machine's load was about 55 on 32 cores, so a figure may be off by half.
An earlier median of 0.17 was at 50 million cells, with both sides' compilers timed, and cannot be compared with this.

| expression | client | node | xarray | xarray's time over ours |
|---|---|---|---|---|
| gradient | 0.15 | 22.07 | 1.00 | 0.05 |
| eddies | 0.16 | 18.81 | 1.43 | 0.08 |
| no skipping | 0.37 | 3.09 | 0.30 | 0.09 |
| integral | 0.11 | 6.12 | 0.88 | 0.14 |
| any | 0.02 | 1.09 | 0.22 | 0.20 |
| by a level's label | 0.04 | 4.37 | 0.91 | 0.21 |
| days of the year | 1.19 | 15.74 | 4.00 | 0.24 |
| thirty days | 0.29 | 10.97 | 3.76 | 0.33 |
| weighted | 0.03 | 3.41 | 1.13 | 0.33 |
| quantiles | 0.33 | 43.68 | 14.90 | 0.34 |
| summer days | 0.06 | 0.42 | 0.18 | 0.38 |
| water years | 0.07 | 1.18 | 0.47 | 0.38 |
| coarsen | 0.09 | 3.11 | 1.26 | 0.39 |
| zones | 0.10 | 5.21 | 2.91 | 0.55 |
| diff | 0.07 | 3.36 | 1.95 | 0.57 |
| degree days | 0.08 | 1.36 | 0.85 | 0.59 |
| anomaly | 0.10 | 2.89 | 1.93 | 0.64 |
| static mask | 0.05 | 0.91 | 0.70 | 0.72 |
| model less obs | 0.05 | 1.33 | 1.20 | 0.87 |
| less the mean | 0.02 | 2.29 | 2.06 | 0.89 |
| map of years | 0.10 | 1.04 | 1.03 | 0.90 |
| correlation with an index | 0.12 | 10.25 | 9.80 | 0.95 |
| month ends | 0.35 | 1.99 | 2.25 | 0.96 |
| five days | 0.09 | 3.65 | 3.83 | 1.02 |
| day of the maximum | 0.04 | 1.35 | 1.43 | 1.03 |
| lagged correlation | 0.18 | 8.90 | 10.68 | 1.18 |
| between levels | 0.08 | 1.84 | 2.41 | 1.26 |
| seasons | 0.06 | 0.55 | 0.85 | 1.41 |
| time mean | 0.05 | 0.79 | 1.24 | 1.47 |
| xr.where | 0.04 | 1.21 | 1.93 | 1.55 |
| trend | 0.07 | 3.00 | 6.01 | 1.96 |
| dry spell | 0.05 | 2.31 | 13.07 | 5.54 |
| stations | 0.04 | 0.19 | 2.17 | 9.50 |
| bins | 0.05 | 7.08 | 113.58 | 15.93 |

Over six of them, the client's peak memory was 216 MB at 4 million cells, and 232 MB at 200 million. It grows with the result, and not with the cells.

### What each change gained

Processor seconds on the node, at 200 million cells, before the scanners changed. Each is one run or the second of two. Those marked "apart" were not run in turn, and the load differed.

| change | expression | before | after |
|---|---|---|---|
| A reduction of up to 24 levels is written out, and is no stage (`rewrites.with_levels_unrolled`) | integral, apart | 39 | 4.0 |
| An exchanged halo is read in place, where the node holds all the neighbours | gradient, apart | 154 | 15 |
| `idxmax` does not fill empty series first | day of the maximum | 5.3 | 1.1 |
| `any(x > c)` is `max(x) > c` (`shortcuts.py`) | any | 1.3 | 0.5 |
| A mean of products of deviations is `cov`, with no stage | lagged correlation | 20 | 13 |
| The same | correlation with an index | 10.7 | 10.8 |
| A formula of reductions is one entry (`fusion.py`) | no skipping | 4.1 | 3.2 |
| A gap is found by two counts | no skipping, apart | 3.2 | 2.7 |

`xr.corr` as the one aggregate `corr`, and a stride as a remainder, were not timed alone. The second is for size: every other step of ten years was too large a table.

### What is left

| cause | evidence | expressions |
|---|---|---|
| A global grid of one degree has about 30 cells in a tile | Its plain mean takes 3 to 5 s, and that of the quarter-degree grid 0.3 to 0.8. | gradient, eddies, integral, weighted, by a level's label |
| Many groups | 300 ns for each by month, and 900 by day of the year. Half of the latter goes to writing, sending and merging exact partials. | no skipping, days of the year, month ends, coarsen |
| A stage by step | About 200 ns a value | eddies, coarsen |
| An exchange cuts and hashes every layer, read or not | Two thirds of a job with one offset. Sites of more than two nodes still pay it for most tiles. | gradient |
| A lag is a chain of running values | 2.4 s for one, and 11 for thirty. Window joins have since become quicker, so `windows.py` may now choose wrongly. | diff, five days, thirty days |
| Pairs with a stage or a running value | 45 to 50 ns a cell, where `slope` takes 15 | both correlations |
