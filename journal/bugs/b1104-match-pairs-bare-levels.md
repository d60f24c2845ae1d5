# B1104: a match paired 1000 hPa with 1000 Pa

**Found by** an independent check.

**How it showed.** `x - y.match_cell(x)` reached 990 for 0, if one dataset had a level that the other lacked.

**Cause.** The job refused the unequal sets, and xarray then aligned bare numbers.

**Fix.** The graph is the only evaluator, and its operands pair by their units ([true labels](../decisions/true-labels.md)).

**Tests.** `test_a_match_pairs_unequal_sets_of_levels_by_their_meaning` in `test_one_answer.py`, under `testing/e2e/python`.
