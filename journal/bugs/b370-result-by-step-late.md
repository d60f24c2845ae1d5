# B370: a result by step was a month late when ingested

**How it showed.** End-stamped means were regridded to a file. Ingested again, they fell in the next month.

**Found by** an independent check.

**Cause.** The file had the stamps without their bounds and method.

**Fix.** A result by `step` has both.

**Test.** `test_a_refresh_of_any_range_keeps_every_step`, in `answers/test_passing_on.py`.
