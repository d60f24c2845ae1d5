# B311: ECMWF's monthly means in GRIB1 were a month early

**Found** by an independent check. January's rain fell in December.

**Cause.** A mean of runs was dated by its reference time. ECMWF's first run begins in the month before.

**Fix.** ECMWF's means are dated by ecCodes's time of validity, as cfgrib dates them. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_a_monthly_mean_of_forecasts_lies_in_its_month`, in `testing/e2e/answers/test_libraries_meanings.py`.
