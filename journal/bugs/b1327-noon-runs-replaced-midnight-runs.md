# B1327: other forecast runs replaced stored ones unasked

**Found by** an independent check.

**How it showed.** A GRIB file of three days' 12 UTC runs replaced 10 of the 12 steps of the file of 00 UTC runs, with exit 0. ECMWF's seasonal system 51 replaced system 5.

**Cause.** A file of several runs was described only by its set of lead times, in GRIB, NetCDF, Zarr and Python. Of ECMWF's local section, only class, stream and experiment were described.

**Fix.** A description has two more kinds of fact: the run of each step (`ForecastRuns`), and ECMWF's other labels. [The decision](../decisions/runs-in-descriptions.md) has the options and costs.

**What is left.** A step that 0.4.0 stored has neither fact, so it is as unguarded as before until its file is ingested again (`known/test_earlier_runs.py`).
A file that mixes two experiments, such as ERA5 and ERA5T, is still described by the set of them, and not step by step.

**Tests.** `answers/test_forecast_runs.py` and `ForecastRunsTest`.
