# Every fast path of release 0.4.0, and its conditions

[The manual](../../docs/design/compute.md) names the scanners. This page keeps the details, which change with each piece of speed work. No choice of path changes an answer.

| word | meaning |
|---|---|
| general path | Code that supports every job: `PlainScanner`, `CellCollector`, `Moments.add`. |
| fast path | Code that supports some jobs or some data, and declines the rest. It gives the same bits as the general path. |
| scalar fallback | The form of a loop without the Vector API. |
| group index | The position of a group's state in the arrays of a scan or a merge. A scan hands them out in pages of 16 neighbouring groups (`GroupTable`). |
| local group | The number of a space group among those that one patch touches (`LocalGroups`). |
| row bitmap | A set of a grid patch's cells: 32 words, one for each row, with a bit for each column (`RowBitmaps`). |
| octet | Eight neighbouring cells: one byte of a bitmap (`OctetAdder`). |
| stencil | Where the partners of a driving rectangle's cells lie in another grid, at every step (`Stencil`). |
| canvas | One step's values of all those partners, in one array (`Canvas`). |
| strip | 16 neighbouring cells of a row, which vector loops take together (`CellStrips`). |

## The scanner

`ChunkScan` takes the first that supports the job. Only the general path reads a partner's own `lat`, `lon` and `time`.

| scanner | driver | joins | declines |
|---|---|---|---|
| `SeriesScanner` | A rectilinear grid | None, or each by `cell` | Any state but counts, sums, extremes and the pairs below; a `select` or a `by` that differs between the cells of a step; and groups by trixel or polygon. Without `regrid` or `running`, it takes only groups by `grid` with no `where`, in a job that has pairs or joins only stages. |
| `RunningScanner` | Any grid | Any | Jobs without `running`. It drives a `RegridScanner` or a `PlainScanner` step by step. |
| `RegridScanner` | A rectilinear grid | Any | Jobs without `regrid` |
| `GridScanner` | A rectilinear grid | None, or each in a rectilinear grid, by any match but `trixel` | A `select` or a `by` that differs between the cells of a step |
| `PointScanner` | A swath or a curvilinear grid | None, or each by `cell` in a rectilinear grid, or by `nearest` from a swath to a swath | Loops, time fields, `select` by formula, `by`, aggregates of pairs, and a curvilinear `grid` |
| `PlainScanner` | Any | Any | |

Time fields and loop variables are *uniform*: the same for all cells of one step, at one visit. A `VisitCursor` evaluates them once, and
so finds the layer that a `select` picks and the category that a `by` gives. `GridScanner` hands a tile to `PlainScanner` if a `select` finds no layer there.
The cells of a stage come as patches too (`StageInput`), so no scanner tells them from stored ones.

`SeriesScanner` serves groups that get only a few values from each tile. A `GroupMatrix` says which of a patch's cells belong to which groups, and with which
weights. It is built once for a job, and laid out so that each lane of a vector adds up one group. Totals and partners' values last from tile to tile of a trixel (`PatchSeries`, [why](series-scan.md)).
It also takes `cov`, `slope` and `corr` by `grid`, if the job has no `where` and no running values (`SlotPairs`).

`PointScanner` hands a patch to `PlainScanner` if it spans more than eight combinations of period and partner step, or if its
partners are scattered over too many blocks or patches.

## The filter

`GridScanner` and `PointScanner` take `where` apart. A part that reads one layer alone is tested on that layer's encoded form
(`LayerCondition`), often from a frame's bounds or palette without decoding it. For a partner's layer, that happens once for each
partner cell rather than for each driving cell. Other parts are evaluated by an `ExpressionProgram`.

## The aggregates

`GridScanner` hands its `GridPipeline` a *run* of a patch's steps at a time, all of one period and category. The count and sum of a driver's stored
layer go to `ColumnTotals`, which takes the whole run. Its `OctetAdder` decodes only the octets that have a kept non-zero cell, and
tests thresholds on that same layer as it goes. It serves sparse, dense and packed data, and declines frames of float64.
A sparse layer, and any run of one or two steps without a scale or an offset, goes to its `SparseAdder` first. That lists the kept non-zero cells of all the run's steps (`WantedRows`), and adds them in one loop.
It also takes such a layer plus or minus a constant, or another layer on the same grid (`LinearSum`). It then sums each term on its own,
at the steps whose bounds prove that the one addition does not round.

Any other aggregate, and any step that `ColumnTotals` declines, goes to a collector (`GridCollector.of`).

| argument | collector | what it saves |
|---|---|---|
| Reads one driver layer, and perhaps the position | `SparseCollector` | Zeros are counted, not visited. |
| A driver's value, multiplied or divided by anything | `ProductCollector` | Likewise, for that value's zeros. |
| A count or sum that reads only the driver, windows and offsets, and is zero where they all are | `BoxCollector`, and then the next | Only strips that are not zero are worked out, and they go straight to their sums. |
| Reads only the driver, stencils and the position | `CommonZerosCollector`, and then the next | Cells at which all values are zero are counted, not visited. |
| Anything else | `CellCollector` | Nothing: it is the general path. |

Those support every kind of state. `ColumnTotals` and the next three keep totals of their own, so each lists the parts of `Moments` that it
computes, in `SUPPORTED_PARTS`. A state with any other part, and every quantile, takes the general path.

| fast path | tried by | for | parts, besides the count |
|---|---|---|---|
| `NarrowTotals` | `DenseCollector`, first | A dense step of a stored float32 layer without arithmetic, whose values lie close together | Sum, squares, min, max |
| `StripTotals` | `DenseCollector`, next | A dense step of any argument that applies no `exp`, `log`, `pow`, `sin` or `cos` to a stored value, if a fifth or more of its strips' cells are kept | Sum, squares (only with the sum), min, max |
| `LocalGroupTotals` | `PointScanner` | Values with no more digits than a float32, in groups that do not overlap | Sum |

`DenseCollector` stands before `SparseCollector`, `ProductCollector` and `CellCollector`. Before the first two, it calls a step *dense* if at most an eighth of
the driver layer's kept values are zero, and at least 16 are not. Before `CellCollector` it tries strips at every step.

So `mean(rain.rate)` and `mean(air.temperature)` run in `ColumnTotals`, `std(air.temperature)` in `NarrowTotals`, and
`mean(air.temperature * 1.8 + 32)` in `StripTotals`.

`GridScanner` finds the polygons of a patch's cells by scan conversion (`RegionIndex.rasterise`), and the other scanners test each cell.

## The matches

| match | in `GridScanner` | in `PointScanner` | in `PlainScanner` (`JoinMatchers`) |
|---|---|---|---|
| `cell` | `RowMap` | `CellLinker` | `CellMatcher` |
| `offset` | `RowMap` for filters, and `BoxStencil` for values | | `GridMatcher` |
| `window` | `BoxStencil` | | `GridMatcher` |
| `nearest` in a rectilinear grid | `RowMap` where rows map to rows (`SeparableMaps`), and otherwise `RunStencil` | | `GridMatcher` |
| `radius` in a rectilinear grid | `RunStencil` | | `GridMatcher` |
| `trixel`, larger than the tile | | | `TrixelSummary` |
| Any other, if the partner is a grid | | | `GridMatcher` |
| `nearest` in a swath | | `NearestLinker`: the `JoinMaps` cache, then `BruteForceNearest`, then as on the right | `SwathNearest`: `VicinitySearch`, then `NearestSearch` |
| `radius` in a swath | | | `SwathRadius` (`BruteForceRadius`) if the driver is a swath, then `SwathReducer` |
| `trixel` in a swath | | | `SwathReducer` |

Each search in a chain takes the patches or cells that the one before it has declined.

A `StencilReducer` gives a join's values for a whole rectangle at once. `GridScanner` hands a patch to `PlainScanner` if its canvas would have
over 262,144 cells, if a window meets itself round the globe, or if a join reduces more than 400 steps (64 for `min` and `max`).
Of a join's several steps it reduces only those that enter or leave the window (`MovingWindow`). Two fast paths stand before it, for joins that match one step.

| fast path | for | how |
|---|---|---|
| `BoxReducer` | An `offset`, or the sum or mean of a `window` of up to 33 x 33, of float32 without a scale or an offset | It sweeps one strip at a time, and takes the neighbouring patches' cells from their decoded rims (`PatchRim`). |
| `ClassFilter` | A condition on the sum, mean or count within a `radius`, of whole numbers from 0 to 7. A cell may have up to 63 partners, or 31 with AVX2. | It sums a whole row's partners in one vector of bytes, and never forms the value. |

## Vector loops

The hottest loops are written twice: `RowLoops`, `LogicLoops`, `CarryLoops`, `OctetLoops`, `SparseLoops`, `RankLoops`, `SliceLoops`, `StencilLoops`, `BoxLoops`, `KeyLoops` and `PointLoops` are scalar fallbacks, each with a
`Vector` subclass. A process starts with the fallbacks, and `VectorKernels` changes over once the JIT has compiled the vector
loops. Strips and the brute-force search exist only as vector code, so they decline all work until then.

`-Dtrixel.vectors=never` or `always` forces the choice. This module's tests run with `either`, which alternates. Some vector lines
are repeated on purpose: a shared helper that the JIT failed to inline would allocate every vector.

The measurements behind these paths are in the journal: [sparse grids](sparse-scan.md),
[dense grids](dense-scan.md), [runs of steps](run-scan.md), [stencils](stencils.md), [swaths](swath-speed.md), [nearest](nearest.md),
[exact sums](exact-sums.md), [quantiles](quantiles.md) and [the slowest shapes](slowest-shapes.md). `ScanBenchmark` times scans on one thread.
