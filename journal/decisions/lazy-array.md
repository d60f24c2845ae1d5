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
| The 58 that the design was made for | 58 | 55 | 0 |
| 84 others, written afterwards, at their first run | not run | 55 at most | 0 |
| The same, once the kinds of gap were mended | not run | 78 | 0 |

The three that fetch cells are a user's own function and two on a swath's rows. Gap filling counts as on the nodes only by the quadratic job, which is refused on large data.
xclim's heat waves, TX90p, SPI, growing degree days, dry days and Rx5day give the same as on files. Four run without a cell, and TX90p's percentiles fetch them.

## Speed

Not yet measured.
