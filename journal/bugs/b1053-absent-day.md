# B1053: a day that is not stored had no rain

**Found by** an independent check.

**How it showed.** `x.sel(time="2020-01-15").sum()` of a missing day was 0, where xarray raises a KeyError.

**Cause.** Any error of xarray's was passed over if the job had taken the step.

**Fix.** xarray's errors stand, but for the spellings in `own_spellings.is_only_a_jobs`. A date that has come since the dataset was taken is still found, by building the array again.

**Tests.** `test_an_absent_label_is_an_error` in `test_one_answer.py`, under `testing/e2e/python`.
