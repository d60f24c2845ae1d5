# B415: a window over an instant moved it

**How it showed.** A job that read only an instant, through a self-join, counted midnight in the day before.

**Found by** an independent check.

**Cause.** A job that read nothing of its driver went by all the dataset's variables.

**Fix.** It goes by those that its self-joins read. Snapshots from before format 8 keep their answers.

**Test.** `test_an_instant_does_not_move_with_the_sums_beside_it`, in `answers/test_passing_on.py`.
