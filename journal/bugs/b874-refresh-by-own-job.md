# B874: a saved count could not be refreshed by its own job

**Found by** an independent check.

**How it showed.** `store.query(counts.to_job()).save(name)` was refused as another job.

**Cause.** B654's fix adds a twin to the formulas of a save, and `to_job` gives none.

**Fix.** In part. The Python client adds the first save's twins to a written job. Still open: the command refuses that job, and a count whose name leaves no room for its twin's suffix cannot be saved.

**Test.** `test_a_saved_count_is_refreshed_by_its_own_job`, in `python/test_conventions.py`; `known/test_saved_count_by_command.py` shows the command's refusal.

**The remedy, tried.** After the command's refusal, Python refreshed a monthly count and a monthly sum, both from the array and from `store.query(job)`. Each then had the values of a new computation.
