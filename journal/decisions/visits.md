# Loops, time fields and groups by value

## The problem

Of 36 published analyses, a job could express 11. Most of the others need the time as a number, all levels at once, a
group by value, or an aggregate of two values. The fast scanners knew only stored values and positions, and must stay
as fast as they were.

## What was chosen

**Uniform inputs.** A time field or a loop variable is the same for all cells of a grid's step. So is any formula of them.
`VisitCursor` evaluates such a formula once, by the slow tree walk, and the scanners treat it as a constant, a choice of
layer, or a choice of category. `GridScanner` needed one more loop, and none of its kernels changed. Whatever differs
between cells goes to `PlainScanner`. Each fast path lists the inputs that it knows, and declines the rest.

The alternative was to rewrite a loop as one job for each value. It was not built: 37 levels would find their partners 37
times, and pooled levels would need a second merge.

**Three factors rather than a list of axes.** A grouping is periods times categories times space, and only the categories
are a list of axes. Time and space prune tiles and categories do not, so a uniform list would have been taken apart again
at every use. Chunks are cut along levels before space, since each level has layers of its own. They are cut along
categories that depend on the cells' values last, since each such cut reads every cell again.

**States of pairs.** `cov`, `slope`, `corr`, `at_max` and `at_min` are `PairState`s, which only the general collector
feeds. The scheduler does not know them. Finishing a covariance exactly took a `BigInteger` for each group;
`CentralMoments` now tries double-double arithmetic with an error bound, and falls back only when the rounding is in doubt.

**Regridding** is separable: `LineShares` gives each row's and each column's shares, and a cell is added to each of its
groups. Gathering neighbours for each target cell instead would have needed a halo.

**A curvilinear result** needs its grid's positions, which the catalog does not hold. The coordinator reads them with a small job
of its own. That costs one scan of a step, and limits such a result to 4,000,000 cells.

## What went wrong

`atan2` is the first function that shows the sign of a zero. Tests found three places where that had been
lost, or kept against the rules: a cache of repeated arguments in `ArrayOperators`, the `nearest` and `offset` joins, and finished aggregates.

The reference for these features was written from the specification, but by the author of the Java. An independent reading
is still wanted. `test_published_analyses.py` compares with xarray and scipy themselves.
