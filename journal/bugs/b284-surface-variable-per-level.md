# B284: a surface variable was summed once for each level of another

**How it showed.** Summing a dataset in two steps tripled `pr`, if another variable had three levels.

**Found by** an independent check.

**Cause.** Every variable of a stage got the further dimensions of all.

**Fix.** Each keeps its own, and is computed in [a stage that has just those](../decisions/parts-of-a-python-stage.md).

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`.
