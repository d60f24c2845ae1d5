# B1266: `store.query` lost half of a globe from 0 to 360

**Found by** an independent check.

**How it showed.** `q - q.mean("time")` had 36 of 72 values.

**Cause.** A written job's own result had the job's longitudes and calendar, and all that came of it had the file's.

**Fix.** Its own result has the file's too.

**Tests.** `test_a_written_job_has_the_labels_of_all_that_comes_of_it` in `test_crossings.py`, under `testing/e2e/python`.
