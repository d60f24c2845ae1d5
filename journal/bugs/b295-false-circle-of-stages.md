# B295: standardized anomalies were refused as a circle

**How it showed.** "The stages read each other in a circle", of stages that the user never named.

**Found by** an independent check.

**Cause.** Reductions with the same cells and groups shared a stage, even if one read the other.

**Fix.** They go to [different stages, by their depth](../decisions/parts-of-a-python-stage.md).

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`.
