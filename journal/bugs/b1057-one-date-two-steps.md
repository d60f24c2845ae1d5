# B1057: One date picked two steps of end-stamped means

**Found by** an independent check.

**How it showed.** `d.sel(time="2020-01-05").mean()` was 561.9 by `compute()` and 422.1 by `.values`.

**Cause.** The job took the text as a period of moved steps, and xarray as a stamp.

**Fix.** Only the graph runs, and `labelled/clock.py` selects for it: text is a period, and a datetime is a stamp. A day in which no step counts is a KeyError that names both remedies. See [the decision](../decisions/one-clock.md).

**Test.** `python/test_end_stamped_means.py`, `test_a_date_is_a_period_and_a_datetime_is_a_stamp`.
