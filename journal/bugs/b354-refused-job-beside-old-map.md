# B354: A refused job stands beside the last job's map

**Found** by an independent check. The earlier counters and Zarr address stayed too, and any button hid the error.

**Cause.** The page was cleared only once a job had been confirmed.

**Fix.** Run and Explain first clear the page, and end all earlier calls. So does a new date in Tiles. An error stays until the next such action.

**Test.** `test_a_refused_job_leaves_nothing_of_the_last`, in `testing/e2e/python/test_console.py`.
