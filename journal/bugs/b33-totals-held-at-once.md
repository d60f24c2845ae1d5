# B33: a join within bounds held thousands of totals at once

**How it showed.** One join with a file of 1.7 MB stopped a node. Every other one of its 60,000 steps was eligible.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `StepTotals.over` made the totals of all runs of eligible steps before any was used, and the scan is charged for four. Likewise `GridMatcher` kept the list of runs for every group of a swath's cells.

**Fix.** Each total is made when it is used, and each group's runs are found again when its turn comes.

**Test.** `test_a_join_within_bounds_is_charged_for_all_its_totals`, in `testing/e2e/hostile/test_exhausted_heaps.py`.

**Cost.** A swath's groups look up their steps once more.
