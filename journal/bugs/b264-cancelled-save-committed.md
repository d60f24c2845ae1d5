# B264: a cancelled save committed

**How it showed.** `cancel` succeeded while a save was storing, and the save replaced the dataset all the same. `jobs` said `done` meanwhile.

**Found by** an independent check.

**Cause.** Only the fetch watched for a cancellation, and only the fetch set the job's state.

**Fix.** From format 8 the catalog refuses the commit of a cancelled job. The job is `running` until the save ends, and `failed` if that fails.

**Test.** `test_a_cancelled_save_stores_nothing`, in `answers/test_passing_on.py`.
