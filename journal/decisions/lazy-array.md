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
| the nearest cell of another grid, at the closest or the latest step | a join by `cell` (`lazy/nearest.py`), which is checked against every label |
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

**The target is missed.** Each expression was to be as quick as xarray from files, and their median three times as quick. The median is 1.6 times, and 21 of 34 are as quick.

These are processor seconds from one run each of `testing/bench/python/everyday.py`, at 200 million cells. One node had 3 processors, no reuse and no trained cache, and had run most of these before.
xarray read uncompressed float32 from the page cache, with numbagg on one thread. The machine's load was 130 to 290 on 32 cores, so a figure may be off by half.

**An earlier run gave a median of 0.68, and the rise is not a gain.** Of these jobs only that for thirty days has changed since. xarray took about twice as long as it had at a load of 55, and the nodes about the same.
The true median is probably between the two. It needs a quiet machine.

| expression | client | node | xarray | xarray's time over ours |
|---|---|---|---|---|
| days of the year | 1.40 | 17.43 | 2.19 | 0.12 |
| no skipping | 0.39 | 2.57 | 0.55 | 0.19 |
| quantiles | 0.22 | 34.93 | 10.35 | 0.29 |
| integral | 0.08 | 4.88 | 1.57 | 0.32 |
| month ends | 0.43 | 1.72 | 0.72 | 0.33 |
| eddies | 0.17 | 12.36 | 5.62 | 0.45 |
| gradient | 0.20 | 14.30 | 8.38 | 0.58 |
| coarsen | 0.08 | 2.73 | 1.71 | 0.61 |
| any | 0.03 | 0.65 | 0.48 | 0.71 |
| weighted | 0.05 | 3.96 | 3.20 | 0.80 |
| zones | 0.11 | 7.14 | 6.25 | 0.86 |
| by a level's label | 0.04 | 3.33 | 3.10 | 0.92 |
| water years | 0.07 | 0.90 | 0.89 | 0.92 |
| thirty days | 0.13 | 7.53 | 9.40 | 1.23 |
| five days | 0.20 | 4.98 | 6.74 | 1.30 |
| map of years | 0.15 | 0.80 | 1.43 | 1.51 |
| trend | 0.10 | 4.62 | 7.37 | 1.56 |
| between levels | 0.06 | 1.58 | 2.68 | 1.64 |
| anomaly | 0.12 | 2.34 | 4.33 | 1.76 |
| correlation with an index | 0.23 | 13.96 | 26.44 | 1.86 |
| lagged correlation | 0.27 | 13.21 | 25.89 | 1.92 |
| day of the maximum | 0.05 | 1.23 | 2.90 | 2.27 |
| diff | 0.05 | 2.03 | 5.03 | 2.42 |
| summer days | 0.03 | 0.14 | 0.43 | 2.50 |
| less the mean | 0.04 | 1.87 | 5.69 | 2.98 |
| static mask | 0.02 | 0.57 | 1.85 | 3.15 |
| xr.where | 0.04 | 1.69 | 6.05 | 3.50 |
| seasons | 0.04 | 0.48 | 1.83 | 3.54 |
| degree days | 0.10 | 1.02 | 4.39 | 3.94 |
| model less obs | 0.03 | 0.85 | 4.23 | 4.83 |
| time mean | 0.02 | 0.40 | 2.63 | 6.26 |
| dry spell | 0.08 | 3.03 | 28.34 | 9.12 |
| bins | 0.13 | 12.03 | 113.37 | 9.32 |
| stations | 0.02 | 0.08 | 1.15 | 11.16 |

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

### Long windows as joins

A whole window of over 16 even steps of a stored variable is now two window joins, a sum and a count, where it was a chain of running values. Node seconds for `rolling(...).mean().max("time")`, run in turn, once each:

| steps | 5 | 9 | 15, centred | 30 | 31, centred |
|---|---|---|---|---|---|
| chain | 3.1 | 4.2 | 7.4 | 14.4 | 16.7 |
| joins | 6.2 | 6.8 | 7.9 | 6.5 | 7.8 |

### Other lowerings that were timed

The guess was that the client wrote needlessly slow jobs. So simpler ones were written by hand, and timed in node seconds, once or twice each. None of these was built.

| expression | as lowered | by hand | what was written |
|---|---|---|---|
| gradient | 12.3 | 11.3 | One difference, without the weights of the ends. The same level's plain `std` takes 1.0, so the time is the exchange's. |
| integral | 4.7 | 3.5 | A sum without its tests of gaps |
| by a level's label | 3.5 | 1.8 | The factor left out, to be applied afterwards |
| weighted | 5.1 | 5.1 | Sums for each row, to be weighed afterwards |
| eddies | 10.7 | 11.2 | `var` for each row and step, in one scan |
| zones | 8.0 | 11.1 | A loop over the classes, with `where` |
| zones | 8.0 | 0.9 for each of 4 | A job for each class. It wins up to eight classes, but is no longer one job. |
| days of the year | 20.2 | 19.9 | Classes in place of the cycle |
| trend | 4.2 | 2.5 | The slope alone, without the means that a lone value needs |
| a count of `x > 290` | 1.3 | 0.4 | The test as the job's `where`. It would change the text of saved jobs. |

**The size of the tiles matters more than any of those.** The grid with levels would have 10.4 million values in a long tile, just over the limit, and so has 5,120 base tiles. With `--tiles long` it took these, in seconds of client and node, run in turn:

| | by a level's label | weighted | integral | between levels | gradient | eddies |
|---|---|---|---|---|---|---|
| base | 2.8 | 3.9 | 3.7 | 1.4 | 11.5 | 12.0 |
| long, twice | 1.2, 1.0 | 1.6, 1.6 | 1.2, 1.0 | 0.4, 0.4 | 1.3, 1.1 | 4.1, 3.7 |

The limit keeps a piece under 16 MiB, and was left alone. A size between the two, with long tiles' trixels and a shorter time, would serve such grids.

### What is left

| cause | evidence | expressions |
|---|---|---|
| A global grid of one degree with levels gets base tiles | Its plain mean takes 3 to 5 s, and that of the quarter-degree grid 0.3 to 0.8. | gradient, eddies, integral, weighted, by a level's label |
| Many groups | 300 ns for each by month, and 900 by day of the year. Half of the latter goes to writing, sending and merging exact partials. | no skipping, days of the year, month ends, coarsen |
| A stage by step | About 200 ns a value | eddies, coarsen |
| An exchange cuts and hashes every layer, read or not | Two thirds of a job with one offset. Sites of more than two nodes still pay it for most tiles. | gradient |
| A lag is a chain of running values | 2 s for one, and about 0.5 for each further one | diff, five days |
| Quantiles over years take several passes | 20 s for one, and 35 to 42 for three | quantiles |
| Pairs with a stage or a running value | 45 to 50 ns a cell, where `slope` takes 15 | both correlations |
