# B312: seasonal forecasts' means were a month late

**Found** by an independent check. June's mean fell in July.

**Cause.** The step, which is the month's end, was taken for an instant.

**Fix.** A field with a `verifyingMonth` is a statistic with that month's bounds. Its name is as before. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_a_seasonal_forecast_s_mean_lies_in_its_month`, in `testing/e2e/answers/test_libraries_meanings.py`.
