# B874: a saved count could not be refreshed by its own job

**Found by** an independent check.

**How it showed.** `store.query(counts.to_job()).save(name)` was refused as another job.

**Cause.** B654's fix adds a twin to the formulas of a save, and `to_job` gives none.

**Fix.** First in part: the Python client adds the first save's twins to a written job. Later saves have no twin, but wrap a count or sum in `if(count(1) > 0, ..., null)`, which `to_job` leaves out if every period has cells.
The nodes now take two jobs that differ only in that for one. To have `to_job` always write it was dropped: datasets that the command has saved from earlier such jobs could then not be refreshed.

Still refused are a job whose mask `to_job` has moved into its `where`, and one with a file of regions.

**Test.** `test_a_saved_count_is_refreshed_by_its_own_job`, in `python/test_conventions.py`, and `test_the_command_refreshes_a_saved_total_by_its_own_job`, in `python/test_saved_jobs.py`.

**The remedy, tried.** After the command's refusal, Python refreshed a monthly count and a monthly sum, both from the array and from `store.query(job)`. Each then had the values of a new computation.
