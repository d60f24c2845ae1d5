# B1421: a rebuilt result had only the old steps

**Found by** an independent check of [the one evaluator](../decisions/one-evaluator.md), before it was released.

**How it showed.** After an ingest, `x.where(x["time.month"] < 3).sum()` named the newest snapshot, and had the old steps' sum.

**Cause.** Some formulas of labels had no recipe, so the new array was joined with their old times. A mask counted as a pick by position, and `indexes` not as reading the shape.

**Fix.** `x["time.month"]` has a recipe, and a mask of labels is worked out again. Any other operand in memory that has `time` ends building again, so the graph's check decides, as it does once `indexes` has been read.

**Test.** `test_a_formula_of_old_labels_keeps_no_new_step_out` in `testing/e2e/python/test_crossings.py`.
