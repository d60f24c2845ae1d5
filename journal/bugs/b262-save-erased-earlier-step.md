# B262: a save erased a step before its range

**How it showed.** Saving `noleap` means again from 29 February erased the 28th.

**Found by** an independent check.

**Cause.** `SaveDescriber` took every stamp after the range's start to be in the range. 28 February's mean is stamped 1 March.

**Fix.** The replaced stamps begin after every stored step that `StampRule` places before the range.

**Test.** `test_a_refresh_of_any_range_keeps_every_step`, in `answers/test_passing_on.py`.
