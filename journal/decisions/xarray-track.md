# The Python client and xarray: where to start from

The rule is that xarray's spelling gives xarray's answer, or raises. This page says which shape the lazy array is to have, how the client keeps the rule today, and what to do next.

## The shape: a subclass of `DataArray`

`xr.where`, `xr.corr`, `apply_ufunc` and xclim want real DataArrays, and 0.4.0 refuses 47 of 58 everyday expressions. Three shapes were built on top of today's
client. They are in `prototypes/xarray_shape` at commit 3cd3edff, with `trial.py`, `documents.py` and most of their output. None of it is in the product.

- The **look-alike** is today's `tx.Array`. Where that refuses, xarray goes on from fetched cells.
- The **duck** is a plain DataArray over a Dask array that also takes each of numpy's steps on its job.
- The **subclass** takes each step twice. xarray's own step, on Dask arrays, gives the labels, type and attributes, and is the fallback. If the job can take the
  step too, its values replace the data. The job belongs to the data, so a step that is not known drops the job and cannot give a stale answer.

| | today | engine alone | look-alike | duck | subclass |
|---|---|---|---|---|---|
| xarray's answer, of 58 | 11 | 56 | 52 | 55 | **58** |
| Wrong | 0 | 0 | 0 | 0 | 0 |
| On the nodes, with today's jobs | 11 | 0 | 15 | **21** | 16 |
| Of those, in one job | 11 | 0 | 14 | 12 | **15** |
| Could be on the nodes after parts 3 to 6 (a judgement) | | 0 | 53 | about 45 | 55 |
| `xr.where` | no | yes | no | yes, on the nodes | yes |
| `xr.corr`, `xr.dot`, `apply_ufunc` | no | yes | no | yes | yes |
| xclim's heat waves, TX90p and SPI, as written | not tried | not tried | 0 | 3 | 3 |
| Spellings of docs/python.md that do as today, of 17 | 17 | not tried | **16** | 1 | 10 |
| Lines, besides 67 that all share | | 0 | 83 | 128 | 121 |

**The subclass is chosen.** It alone ran all the real code, and it keeps `groupby` and `resample` as one job. Its lines are more than the look-alike's, but the
look-alike must write each further method's labels itself. The subclass gets them from xarray, which should retire `dropped`, `lacking` and most of `as_in_xarray.py`.

- The look-alike can never run five of the 58, or xclim. Its sixth refusal, `groupby_bins`, is a fault of the prototype.
- The duck sees only low-level steps. `resample(time="5D")` became 220 jobs, SPI 72, and `rolling` a `pad`. It has no place for `match_cell`, `to_job` or our slices.
  It was the only one to put `xr.where` on the nodes, so a duck for steps on single cells may yet go under the subclass. The two were not tried together.
- The first guess was that the duck would put little on the nodes. It put the most there, because any group that is a range of steps is a job already.

### How far the numbers go

- They come from one node of 0.3.0 with the client of 0.4.0, on small data in the standard calendar, on a busy machine. No speed was measured.
- The versions were xarray 2026.9.0 and xclim 1.0.2, with flox and numbagg off. The look-alike's column is put together from several partial runs.
- "On the nodes" means that no unreduced cells were fetched, unless they were the answer. xclim's heat waves and TX90p fetched cells in both shapes, and so did the subclass's SPI.
- Cells came from `resample(time="step").max()`, and a swath's from an export. There is no bound, no pinned snapshot, no check of `export`'s rights and no pickling.
- **The catalog does not give the order of a file's latitudes.** The prototype is told it by hand. Without that, xarray's `sel(lat=slice(5, -5))` would select nothing.

### What the subclass must mend before it replaces `tx.Array`

| problem | remedy |
|---|---|
| Four documented spellings fail, since `x.lat` and `x.time` are now local arrays: `mean(weights=)`, `slope` on time, and masks by latitude or date. | Let a job take small local arrays. Until then, let coordinates carry their formulas. |
| `compute()` loses `job_id` and the other attributes, and ignores `max_bytes`. | Override it. |
| `.values` fetches where it raised, and `x.time * 1440` raises where it gave minutes. | These are xarray's answers, so list them in the changelog. A matched partner's `(p.time - x.time) * 1440` must stay. |
| Swaths, trixels and `tx` keys have no shape before the job runs, or no step in xarray. | They stay look-alikes. The prototype returns one for `groupby(tx.degrees(1))`. |
| xarray's own step costs about 3 ms of processor time for each group: 1.2 s for days of the year, against under 0.01 s today. One `quantile` took 18 s to build, and 0.16 s with numbagg on. The cause was not found. | Take xarray's step on coordinates alone, and build the fallback only when it is needed. **Measure this first, on 30 years of days.** It is what could overturn the choice. |
| Dask becomes a dependency, and three private hooks of xarray are used: `_binary_op`, `_unary_op` and `_construct_dataarray`. | Define the operators by their public names, and test the oldest and newest xarray. |
| Methods that are not listed, such as `clip` and `isel`, drop the job. The table of jobs never shrinks. | Route every public method through the one step, which also names what the nodes lack. Keep the job on the data itself. |

Two traps were met. A global result is labelled from -180 and fetched cells from 0, so xarray's inner join used half of them, and the look-alike gave 1.088 for 1.082
until that was mended. Always put a job's values under xarray's labels, and fail if one is absent. Also, xarray cannot group by a lazy array, so load the key first.

## How the client is built today

A `tx.Array` is a look-alike that holds a `Query`: named formulas (`query/expression.py`) on one frame (`query/frames.py`). A frame is selected cells, or a
`Reduction` of some. Reading a reduction makes it a `Stage`. Operands combine only if their frames are equal. `query/compiler.py` writes one job.

xarray's meaning is put in at three moments, by what each needs to know.

| when | what | where |
|---|---|---|
| As an expression is built | Tests of gaps, truth, bitwise operators, empty sums | `query/logic.py` |
| | Single labels (`Cells.dropped`), coordinates' own dimensions (`Query.lacking`), labels of `lon` | `selection.py`, `model.py`, `longitudes.py` |
| As it is compiled, at the job's snapshot | Which periods and members of a cycle exist, and the origin of `5D` | `limits.steps_in`, `period_edges`, `cycles.py`, `empty_periods.py` |
| As the result arrives | Absent months, 29 February of `noleap`, each variable's own dimensions, single labels | `as_in_xarray.py` |

Two functions exist only in the client. `HOLDS` is a test that is false where it would be missing, and `OR_ZERO` a count or sum. They stay single nodes
until a formula is written, so `where(cond)` can drop the first, and a job's `where` is what it was. The README's job compiles to the same text as in 0.3.0.

## What was tried

| question | options | choice |
|---|---|---|
| Counts of empty periods | 0.3.0 kept them 0, and worked out for each reader whether to skip them, with a hidden twin in saves. That was needed only because a test of a missing value was missing. | With xarray's tests the count is simply missing. Five functions and the twins went. Twins that 0.3.0 saved are still read and refreshed. |
| Telling an empty period from one of missing values | Always add `count(1)`. No mask can then become the job's `where`. | Ask the catalog's steps, and add it only if a period is empty, or in a save. The cost of `count(1)` has not been timed. |
| Absent members of a cycle | `by` with the members that occur. It goes by stamps where a cycle goes by moved times, and `PointScanner` declines it. | The job keeps its cycle, and the client drops members. A job that pools a cycle loops over fewer. |
| A file's longitudes | The catalog had only wrapped ones. Guessing from the number compared with cannot decide `lon < 100`. | A new dataset has the attribute `first_longitude`. No stored format changes. |
| B918 | A save noted only the span of its data, whose end means nothing once that is replaced. | It notes the stretches with cells, on a line that 0.3.0 passes over. With an older note, a cut end is refused. |
| B919 | An empty span went into `where`, since a range cannot be empty. | The stage gets one period in the year 100, and its readers explicit ranges. |
| Sums by `tx` keys | 0, as in xarray's `sum`, would paint unobserved boxes dry. | They stay missing. xarray has no such spelling. `tx.by` keeps its lower edges for the same reason. |

## What xarray turned out to do

The chains of `testing/e2e/python/test_as_in_xarray.py` found the first two. `TRIXEL_TEST_SEED` and `TRIXEL_TEST_JOBS` draw more.

- `Dataset.sum(dim)` leaves a variable without that dimension as it is, NaN included.
- `min_count` is ignored for whole numbers. Types are not known here, so only 0 and 1 are offered.
- `bool + bool` is `or`, `&` of whole numbers is bitwise, and NaN is a true condition.
- Text picks one step, or a slice, by the finest time in the index. With cftime it is always a slice.
- The comparison was with xarray without flox. flox fills empty groups by its own rules, which were not compared.

## What still differs in silence

- Infinities are missing, so `np.log(x).mean()` skips zeros. The nodes have no such value.
- Means that are stamped at their end are selected and grouped by their period, on purpose.
- `sel(lon=slice(-30, 30))` on labels from 0 wraps, and a slice of latitudes may run against its axis. xarray gives a part, or nothing.
- Datasets from before 0.4.0, saved results, and a swath whose first file lay in the east, do not know their labels of longitude.
- A picked level and `quantile` leave no scalar coordinate. Files, saves and `store.job(id)` have whole cycles.

## What to do next

The track's folders are `clients/python/src/trixel` (but for `ingest/`), `testing/e2e/python` and `docs/python.md`. Nothing below is begun.
The lanes meet at one function, which lane A writes first: it takes a stored selection and a snapshot, and gives a plain lazy Dataset.

**Lane A: cells on demand.** It owns a new `cells/`, `store.py`, `catalog.py`, `exports.py`, `rpc/`, `result/`, `pyproject.toml`, `conftest.py` and new `test_cells_*.py`.
Its document is a new `docs/python-cells.md`.

1. Write a backend array on the calls of `export.proto`, which already fix a snapshot and check the rights. It must pickle. Register it as the engine `trixel`, which alone gave 56 of 58.
2. Give it the file's own labels: the order of latitudes, `first_longitude` and the calendar. The order must be noted at ingest, which the owner of `ingest/` has to agree to.
3. Add `max_cell_bytes`. Sum the selections that a result will read before any is fetched, and pin one snapshot for all of a result's jobs and cells.
4. Add the rows of swaths, and then points in and rows out.

**Lane B: the array and its jobs.** It owns `api/`, `query/`, `jobs.py`, `__init__.py`, `docs/python.md`, the tutorial, the gallery and the existing tests.

1. Break the two import cycles. Both exist only under `TYPE_CHECKING`. One joins `store`, `api/arrays` and `api/groups`. Arrays need only the catalog and a way to open
   a saved dataset. The other joins `query/expression`, `frames`, `regions` and `written`.
2. Build the subclass, and mend the table above. Switch `store[name]` to it only when the gallery, the tutorial and the existing tests pass.
3. Align and broadcast: equal grids, reductions, coordinates and small local arrays. `groups._where_both_lie` and a join by `cell` already do so for a normal. Use the same in `model.aligned`.
4. Group by any expression. Let xarray work out each step's group, and send that as a small local array, so that seasons, water years and calendars need no code of ours.
5. Add shifts, windows and scans, with the owner of `core/compute`. Let the nodes also say whether a group had any cell, whatever `where` says.
   That removes `count(1)`, `are_all_held`, the jobs that probe a swath, and B874.

Extend the chains with each new operation before writing it. They compare with xarray itself, and print a chain that can be run by hand. They draw no swaths or saves yet.
