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

**The target is missed.** Each expression was to be as quick as xarray from files, and their median three times as quick. The median is 0.17 times, and 3 of 34 are as quick.
The client is not the cause. Building an expression took at most 0.09 s on ten years of days, and a mean by day of the year 0.01 s, where the prototype took 1.2 s on three.

These are processor seconds from one run each of `testing/bench/python/everyday.py`, at 50 million cells and not the target's 200. One node had 2 processors and long tiles,
and no reuse. xarray read uncompressed float32 from the page cache. The machine's load was 25 to 60 on 32 cores, and the node's figures include its JIT. So take only the order from them.

| expression | client | node | xarray | xarray's time over ours |
|---|---|---|---|---|
| gradient | 0.23 | 19.3 | 0.27 | 0.01 |
| integral | 0.12 | 12.0 | 0.31 | 0.03 |
| diff | 0.07 | 9.2 | 0.42 | 0.05 |
| no skipping | 0.25 | 2.4 | 0.15 | 0.06 |
| five days | 0.20 | 16.1 | 0.95 | 0.06 |
| lagged correlation | 0.35 | 34.2 | 2.44 | 0.07 |
| any | 0.04 | 2.0 | 0.15 | 0.07 |
| eddies | 0.05 | 4.5 | 0.35 | 0.08 |
| coarsen | 0.08 | 6.0 | 0.47 | 0.08 |
| day of the maximum | 0.09 | 8.1 | 0.71 | 0.09 |
| static mask | 0.04 | 2.1 | 0.25 | 0.12 |
| model less obs | 0.04 | 3.2 | 0.39 | 0.12 |
| water years | 0.06 | 1.6 | 0.21 | 0.13 |
| summer days | 0.04 | 0.9 | 0.13 | 0.13 |
| anomaly | 0.11 | 4.7 | 0.68 | 0.14 |
| zones | 0.12 | 5.2 | 0.87 | 0.16 |
| thirty days | 0.39 | 16.3 | 2.80 | 0.17 |
| less the mean | 0.05 | 4.8 | 0.86 | 0.18 |
| degree days | 0.05 | 1.4 | 0.29 | 0.20 |
| days of the year | 0.46 | 4.4 | 0.96 | 0.20 |
| quantiles | 0.75 | 103.4 | 23.52 | 0.23 |
| xr.where | 0.03 | 2.0 | 0.50 | 0.25 |
| month ends | 0.19 | 1.6 | 0.46 | 0.25 |
| trend | 0.08 | 5.6 | 1.54 | 0.27 |
| correlation with an index | 0.32 | 16.5 | 4.78 | 0.28 |
| map of years | 0.11 | 1.8 | 0.58 | 0.31 |
| seasons | 0.05 | 1.3 | 0.42 | 0.32 |
| weighted | 0.04 | 1.1 | 0.42 | 0.37 |
| dry spell | 0.07 | 7.7 | 3.48 | 0.45 |
| by a level's label | 0.02 | 0.9 | 0.55 | 0.59 |
| time mean | 0.03 | 1.8 | 1.66 | 0.93 |
| between levels | 0.05 | 0.6 | 0.68 | 1.06 |
| bins | 0.08 | 5.4 | 29.33 | 5.32 |
| stations | 0.03 | 0.4 | 3.00 | 6.98 |

- A plain mean takes the node 35 ns a cell, and xarray's own simplest take 3 to 10. So the scan itself must be several times quicker before any spelling can meet the target.
- Offset joins and running values cost 150 to 400 ns a cell. Three quantiles cost 2,000.
- The 31-day mean first took 240 s, as two `window` joins. As 31 running values it takes 16 s. Windows that skip gaps, or have over 61 steps, still use the joins.
- The client could still save passes: `xr.corr` makes a stage of its means, `idxmax` one of its gaps, and `skipna=False` adds an aggregate.
- The client's memory was not measured. It holds labels and reduced values only.
