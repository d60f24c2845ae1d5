# B410: a mask with levels was read at its first only

**How it showed.** `ps.where(v > 50).count()` gave 20 for 74.

**Found by** an independent check.

**Cause.** The mask was moved to the job's `where` before the compiler asked which aggregates lack a level.

**Fix.** It asks first.

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`.
