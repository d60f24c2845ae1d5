# One evaluator in Python

## The problem

In release 0.4.0 an array carried both a graph, which xarray built, and a job, for as long as every step had a spelling of a job's own. `compute()` ran the job and `.values` the graph.
`holds_for` and `fits` guessed that the two agreed, and where xarray raised an error the job went on alone. An independent check got two answers to one expression in many ways, such as 1,372 days and 345 ([B1044](../bugs/b1044-selected-months-ignored.md)).

## The options

| option | why not, or why |
|---|---|
| Mend each difference | The check's 34 finds were a sample. |
| The graph alone, also for saves | The first plan. It fails for saves, as below. |
| Make the job the graph's leaf | One answer, but the translation's mistakes become that answer. |
| **The graph alone gives values. The user's steps are remembered, and translated only when a job is the product.** | Chosen. |

**Why a save cannot come from the graph.** A further save must repeat the first one's text, but for its times. A graph has no `month`, only an array of numbers, to which the lowering fits a formula.
For one month, `x * x.time.dt.days_in_month` is `x * 31`, and an anomaly picks a constant member of the cycle. The next month's job is then another, and is refused. Existing saves have the word-for-word text besides.
The first idea was to give the graph hints until its text was the old one: slices' ends, periods, cycles, gaps, names of loops, and each coordinate's formula. That is the second evaluator again, inside the first.

**Why refusing is not enough for versions.** The manual of 0.4.0 promises that `m = x.mean("time")`, an ingest, and `m.compute()` give the newest. An array of fixed shape can keep that promise only by being built again.
So the steps had to be remembered anyway.

## The design

- `compute`, `values`, `open`, `submit` and `explain` use the graph, and nothing else. `cov`, `corr`, `slope`, weighted means and `agg` by names are reductions of the graph.
- A `Recipe` has the steps since `store[name]`. A change in place, or a function such as `xr.where`, ends it.
- `save`, `download`, `to_job`, matches, `regrid` and `tx` keys need a job. It is the recipe's translation if a job has every step, and gives each variable xarray's dimensions after each. Otherwise it is the graph's lowering, whose labels are checked.
- A match is on the driver's stored grid, under the driver's labels, so it is an ordinary array after any step.

So two translators remain, and the word-for-word one is also that of swaths. What is gone is the job beside each array, and every guess that the two agree. The random chains compare all ways with xarray.

## Wrong guesses

- That the graph's own check would notice every new step. `x.shift(time=2).sel(time=...)` shows only earlier steps, and `x.isnull().count("lon")` folds to a constant with no source. The chains found both.
  An array is now built again whenever its dataset's steps have changed, unless it picked steps by position, which are to stay the same ones.
- That building again is always right. `x.sum("time") / x.sizes["time"]` then divides new steps by the old count. Reading a shape therefore turns building again into a refusal.
- That `compute` and `open` agree to the bit. Small reductions of reductions are finished in numpy, so `open` now uses a job's chunks only where `compute` would run that same job.

## What it costs

The README's job has the same text, and makes six requests to the catalog, as before. Other results make one more, for the newest version.
Building and computing three small analyses took the client 68 to 78, 32 to 33 and 61 to 72 ms of processor time, against 61 to 70, 25 to 27 and 56 to 58 ms (three runs in turn, on a busy machine, before two of the README's requests were removed).
Of 58 everyday idioms all still agree with xarray, and 56 run on the nodes alone.
