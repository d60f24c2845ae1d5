# B1382: flags, or a change of units, passed for proof that a gauge was a copy

**Found by** an independent check of B1172's fix.

**How it showed.** The second gauge of a site was still dropped if both were dry and had a flag of 1 and a count of 24, or if both read 283.15 K.

**Cause.** Different values were counted across all variables, and many digits were taken for rare. Ids in the dimension's own coordinate were taken for an index.

**Fix.** Each layer must show four different values by itself, and digits count for nothing. Weaker agreement is asked about. An axis that is no plain count from 0 or 1 is a list of ids.
A grid is asked about if one layer agrees only in zeros, and none in four values.

**Test.** `test_entries_that_may_agree_by_chance_are_asked_about` and the case `numbers`, in `python/test_dropped_cells.py`. The first fix's case of 0.2 mm now expects the question.
