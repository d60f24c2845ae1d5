# B1044: arithmetic on groups ignored the selected months

**Found by** an independent check.

**How it showed.** `x.groupby("time.month") > q90.sel(month=[6, 7, 8])` counted 1,372 days by `compute()`, and 345 by `.values`.

**Cause.** `compute()` ran the array's job, which read the whole cycle from the stage.

**Fix.** Only the graph is computed ([one evaluator](../decisions/one-evaluator.md)). A job, as of a swath or a save, masks the members that were left out, or that do not occur and were filled.

**Tests.** `test_one_answer.py`, and `test_a_swaths_groups_meet_only_the_selected_members` in `test_crossings.py`, under `testing/e2e/python`.
