# B263: a part of a month was saved as the whole

**How it showed.** A save whose stage began on 20 January replaced January's mean of 16 by 25.5.

**Found by** an independent check.

**Cause.** Only the outer job's range was checked, and that is moved back to the start of the stage's first period.

**Fix.** `SavedJob` holds the range of every driving stage to its own periods and to those of all jobs that it drives. A first form of this refused a stage that began where its data did, as Python's do, so only a cut that leaves out stored cells counts.

**Test.** `test_no_stage_of_a_save_may_cut_a_period`, in `answers/test_passing_on.py`.
