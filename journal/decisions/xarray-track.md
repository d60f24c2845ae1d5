# The Python client and xarray: where to start from

The rule is that xarray's spelling gives xarray's answer, or raises. This page says how the client keeps it today, what was learned, and what to do next.

## The shape

Three prototypes are in `prototypes/xarray_shape`: the look-alike with a fallback, a subclass of `DataArray`, and a duck array. They are not yet measured.

## How the client is built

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

## What to do first

1. Give a query real dimensions, labels and a type. `dropped`, `lacking`, `is_boolean`, `_where_both_lie` and `Finish` each rebuild a part of that from formulas.
   A DataArray that carries the query would have them all, and `Finish` would become a reindex.
2. Align by those labels. `groups._where_both_lie` and a join by `cell` already do so for a normal. Use the same for every pair of operands in `model.aligned`.
3. Let the nodes say whether a group had any cell, whatever `where` says. That removes `count(1)`, `are_all_held`, the jobs that probe a swath, and B874.
4. Extend the chains with each new operation before writing it. They compare with xarray itself, and print a chain that can be run by hand. They draw no swaths or saves yet.
