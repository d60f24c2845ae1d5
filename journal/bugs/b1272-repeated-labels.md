# B1272: a bootstrap counted each day once

**Found by** an independent check.

**How it showed.** `x.isel(time=[3, 9, 3, ...])` had the mean 544.8, but 552.4 by `agg` and in a file.

**Cause.** Labels were taken for a job's own if they were as many, even if some were the same.

**Fix.** They must be distinct too. `agg` by names, `cov`, `corr`, `slope` and weighted means are now reductions of the graph, and count each draw. Files, saves and `tx` keys refuse repeated labels.
The same test let a part of a cycle stand for the whole, which the tests of this change found.

**Tests.** `test_repeated_labels_are_not_taken_for_distinct_ones` and `test_a_part_of_a_cycle_is_all_that_its_job_gives` in `test_crossings.py`, and `test_a_step_that_is_drawn_twice_counts_twice` in `test_one_answer.py`, under `testing/e2e/python`.
