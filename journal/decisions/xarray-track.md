# The Python client and xarray: where to start from

The rule is that xarray's spelling gives xarray's answer, or raises. This page says how the lazy array came by its shape, how it is built, and what to do next.
[The lazy array](lazy-array.md) has the graph's design and figures, and [cells on demand](cells-on-demand.md) those of fetching.

## The shape: a subclass of `DataArray`

`xr.where`, `xr.corr`, `apply_ufunc` and xclim want real DataArrays, and the client refused 47 of 58 everyday expressions. Three shapes were built on top of that
client, which the table calls today's. They are in `prototypes/xarray_shape` at commit 3cd3edff, with `trial.py`, `documents.py` and most of their output. None of it is in the product.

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

**The subclass was chosen, and a duck array then went under it.** It alone ran all the real code, and it keeps `groupby` and `resample` as one job. Its lines are more than the look-alike's, but the
look-alike must write each further method's labels itself. The subclass gets them from xarray, which should retire `dropped`, `lacking` and most of `as_in_xarray.py`.

- The look-alike can never run five of the 58, or xclim. Its sixth refusal, `groupby_bins`, is a fault of the prototype.
- The duck sees only low-level steps. `resample(time="5D")` became 220 jobs, SPI 72, and `rolling` a `pad`. It has no place for `match_cell`, `to_job` or our slices.
  It was the only one to put `xr.where` on the nodes.
- The first guess was that the duck would put little on the nodes. It put the most there, because any group that is a range of steps is a job already.

These numbers come from one node, on small data in the standard calendar. Two traps were met. A global result was labelled from -180 and fetched cells from 0, so
xarray's inner join used half of them, and the look-alike gave 1.088 for 1.082. Also, xarray cannot group by a lazy array.

## A job's own spellings

The look-alike lives on as `QueryArray` (`api/`), which users never hold. It holds a `Query`: named formulas (`query/expression.py`) on one frame (`query/frames.py`). A frame is selected cells, or a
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

## What fresh expressions found

About 350 further expressions were compared with xarray, on standard, `noleap`, `360_day`, `all_leap` and Julian calendars, a curvilinear grid, a swath and a forecast.

| kind | what happened | now |
|---|---|---|
| Infinities | `np.log(x).mean()` and `(a / b).max()` skipped them. | See below. |
| `x % 0.1` and `x // 0.1` | A job's `x / y` may round up to a whole number, where numpy's remainder is exact. Half of all values with one decimal were wrong. | A constant divisor is split in two, so that the products are exact. |
| `log1p`, `expm1`, `tanh` of tiny values | They lost digits by adding 1. | Two terms of the series, below 1e-5. |
| `polyfit` through one value | It was NaN. | xarray's line of least norm. That costs two means beside the slope. |
| `idxmax` of a series, `isel` by one lazy position, `.dt` of lazy dates, an infinite constant, keywords named `x` | Bare errors | Mended |
| A swath's `time.dt.day` | Its groups' dimension was named `value`. | `day` |
| A Dataset's `time_bnds` | A further dimension, which broke `to_dataarray`. | Dropped in memory |
| Curvilinear grids | `xr.where`, `xr.corr` and `concat` raised. | DataArrays. Their rows and columns are numbered as if they were `lat` and `lon`, and whatever would select by those numbers is left to numpy. |

For infinities there were three options. Carrying a sign of infinity beside every formula would keep all on the nodes, but needs a rule for each function and aggregate.
A counter of steps that are not finite would be free, but is in every scanner. **The client writes a test instead** (`query/infinities.py`): where a step has a pole that is not masked later, the
entry becomes the largest float. The result is then computed from cells, or refused. It costs one `max` of a condition in jobs that divide by a variable, which has not been timed, and nothing in others.

## What an independent check found

It compared about 400 more expressions with xarray, and ran xclim and 21 of the expressions with flox and bottleneck installed.

| kind | what happened | now |
|---|---|---|
| `resample(time="MS").mean("lon")` | It pooled time too, as 0.3.0 documented. xarray keeps every step. | xarray's answer, with a warning, since a program for 0.3.0 gets another shape. `groupby(time="MS")` is not xarray's spelling, and still pools. |
| `groupby(time="MS")` on a grid | An AttributeError, though it is documented | A job's own |
| `prod` and `cumprod` that overflow | Missing, where numpy's are infinite | Tested like a division |
| Groups of `xr.where(...)`, with flox | A TypeError | They fetch the cells at flox's first step. Letting flox go on with lazy values was tried, but it writes into what it takes for views. |
| xclim's `bootstrap=True` | A coordinate named `_bootstrap` was no attribute. | Mended |
| `xr.where`, `xr.corr`, `xr.concat` of a swath | xarray's own TypeError | A refusal with the remedy. The values claim xarray's class, so that its functions look inside. Fetching there would pair rows of different snapshots. |
| `reindex_like(method="nearest")`, `isel` by `argmax`, a `concat` of over four models, `interpolate_na` with limits | They fetched cells, or staged all of them. | On the nodes. The tutorial's first question is now plain xarray, and is one job with one join. |
| The coordinate `crs` of a map | xarray has none. | Dropping it was tried and undone, since 0.3.0 promised the file's coordinates. |

The tutorial first put its swath in boxes with xarray's `groupby`, in memory. That took 2 s with numbagg on one thread, and over four minutes with all threads on a starved machine. It now draws points.

## What still differs

- Means that are stamped at their end go by their period in a job's own spellings, on purpose. After any other step they go by their stamp, as in xarray.
- `sel(lon=slice(-30, 30))` on labels from 0 wraps, and a slice of latitudes may run against its axis. xarray gives a part, or nothing. After a step that no job spells, they are xarray's.
  They stay, since latitudes may ascend and longitudes are modulo 360 by the rule itself, and the manual's own example is `slice(350, 40)`.
- `apply_ufunc` needs `dask="parallelized"`, and xarray's own class cannot group by lazy values. Both errors are xarray's own, and name a remedy.
- Narrow whole numbers do not wrap round, and `astype("f4")` does not round. Julian dates come back as the same dates of the standard calendar.
- Datasets from before 0.4.0, saved results, and a swath whose first file lay in the east, do not know their labels of longitude.
- Files, saves and `store.job(id)` have whole cycles, longitudes from -180, standard dates, and no infinities.

## What to do next

The track's folders are `clients/python/src/trixel` (but for `ingest/`), `testing/e2e/python` and `docs/python*.md`.

1. **Make the slowest expressions quick.** [The table](lazy-array.md#speed) lists them, with their causes. Nearly all are now in the nodes.
2. **Give jobs three things,** each of which removes a detour of the client's: a `lookup` in a table, for local arrays of any size; an `offset` join in steps of time, either way;
   and running values that go backward, for `bfill` and `interpolate_na`. None is begun. As mere spellings of nested `if` and of running values they would gain nothing, so each needs the scanners.
   [The detours](../../docs/guide/analyses.md#other-steps-and-tables) are open to any job.
3. **Give swaths a shape.** `xr.where`, `xr.corr` and `xr.concat` of a swath are refused, and a model along a track fetches the track. Their number of rows is not known without listing granules.
4. **Keep more of `xr.where(...)` on the nodes.** It gives xarray's own class. numbagg's sums, means and fills are caught by name. bottleneck's are not ufuncs, so they fetch cells.
5. **Let a formula of coordinates stay one.** `(lat > 40) & (lon < 9)` on a curvilinear grid becomes a local array as soon as one step has no job's spelling, and then fetches cells.
6. **Retire the job's own spelling for grids.** It remains for omitted limits and further saves. If a graph's selection remembered which ends were omitted, `labelled/spellings.py`,
   `dropped`, `lacking` and most of `as_in_xarray.py` could go, and there would be one rule for snapshots.

The 58 expressions pass from an installed wheel, with bottleneck and without Dask or numbagg, on xarray 2026.9.0 and on 2025.6.0. With flox, xarray's own count of a group of missing values may be NaN, and ours stays 0.

Extend the chains of `test_everyday_xarray.py` with each new operation before writing it. They run each chain on the nodes and again in numpy, and print one that can be run by hand.
They draw no swaths, saved datasets or steps that are stamped at their end.
