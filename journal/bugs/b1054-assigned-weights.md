# B1054: an assigned weight counted once for each cell

**Found by** an independent check.

**How it showed.** After `ds.assign(w=ds.time.dt.days_in_month)`, a year had 4,380 days.

**Cause.** The job pooled every variable over all cells, and only the dataset's dimensions were compared with xarray's.

**Fix.** Only the graph is computed. A translation must have each variable's dimensions after each step.

**Tests.** `test_an_assigned_weight_counts_once` in `test_one_answer.py`, under `testing/e2e/python`.
