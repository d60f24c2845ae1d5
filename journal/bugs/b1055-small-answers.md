# B1055: ten small answers unlike xarray's

**Found by** an independent check.

**How it showed.** A slice to a `date` took in that day, `+` of conditions with gaps was `or`, `NaN ** 0` by an array was NaN, corrected units went back, and a swath's `time.min()` was a number.
So with `assign` of functions, `log10(1000)`, `%` by an array, dimensions from a generator, and `agg` of wrapped longitudes.

**Cause.** Six came from the job that stood beside the graph. The others were formulas that are right only for a literal.

**Fix.** Only the graph is computed. A power tests for 1 and 0, a remainder splits any divisor into two exact halves, and a swath's first, last or mean time is a date.
A save with a power or a remainder of two arrays is therefore another job than before, and needs a new name.

**Tests.** `test_one_answer.py`, under `testing/e2e/python`.
