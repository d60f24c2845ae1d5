# B287: a slice dropped a float32 level at its end

**How it showed.** `depth=slice(0.1, 0.3)` lacked 0.3.

**Found by** an independent check.

**Cause.** Only single labels were tried as float32.

**Fix.** The ends of a slice go through the same function.

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`.
