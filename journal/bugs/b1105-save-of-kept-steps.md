# B1105: a monthly save ended in cftime's ValueError

**Found by** an independent check.

**How it showed.** `x.sel(time="2020-01").resample(time="MS").mean(["lat", "lon"]).save(...)` raised "has_year_zero not specified".

**Cause.** xarray keeps each step there, without its date, and the positions were read as dates.

**Fix.** A `time` without dates is refused, with the remedy to name `time` too.

**Tests.** `test_groups_that_keep_their_steps_are_refused_with_the_remedy` in `test_crossings.py`, under `testing/e2e/python`.
