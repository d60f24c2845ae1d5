# B414: a stage by step made means of instants

**How it showed.** Daily maxima through a stage took midnight's value into the day before, if the stage also read a sum.

**Found by** an independent check.

**Cause.** All of a stage's entries had one method.

**Fix.** An entry of instants alone is marked `point`. Snapshots from before format 8 keep their answers.

**Test.** `test_an_instant_does_not_move_with_the_sums_beside_it`, in `answers/test_passing_on.py`.
