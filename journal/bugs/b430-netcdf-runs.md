# B430: Another forecast run replaced a step in NetCDF

**Found** by an independent check. The run of 2 January replaced the steps that it shared with that of 1 January.

**Cause.** A description left out the arrays that give the time, or run along it.

**Fix.** A reference time is described by its one start, or else by its lead times, and not at all if every lead is zero. Python's client does the same.

**Test.** `test_a_netcdf_forecast_does_not_replace_another_run_s`.
