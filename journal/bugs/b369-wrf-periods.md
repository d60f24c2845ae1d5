# B369: WRF's rain in daily buckets was summed many times

**Found** by an independent check. `PREC_ACC_NC` summed to 600 mm where 48 fell.

**Cause.** The shipped reading called it per-step. WRF empties it every `PREC_ACC_DT` minutes from the run's start, whatever the interval of its output.

**Fix.** `WrfTotals` takes it as per-step only where the steps fit that period, in the sample and in each later file. Otherwise it asks, and holds the answer to that period.

**Test.** `test_rain_is_per_step_only_if_each_step_empties_it`, in `testing/e2e/answers/test_wrf_totals.py`.
