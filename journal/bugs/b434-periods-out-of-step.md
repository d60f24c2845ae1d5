# B434: a refresh stored overlapping periods

**How it showed.** Through a `5d` stage that began before its outer job, 27 days of 1 mm summed to 30.

**Found by** an independent check of the fixes.

**Cause.** The stage's periods were not held to those of the first save.

**Fix.** A save's origin is the start of the periods that it stores, whichever stage has them.

**Test.** `test_the_periods_of_a_stage_stay_in_step_with_the_first_save`, in `answers/test_passing_on.py`.
