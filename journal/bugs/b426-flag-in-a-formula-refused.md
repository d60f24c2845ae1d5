# B426: a quality flag in a formula was refused

**How it showed.** After B413's fix, `mean(if(flag == 0, v, null))` was refused on end-stamped means.

**Found by** an independent check of the fixes.

**Cause.** Any variable without a method in an aggregate counted as an instant.

**Fix.** It counts so only in an aggregate that reads no statistic.

**Test.** `test_an_instant_does_not_move_with_the_sums_beside_it`, in `answers/test_passing_on.py`.
