# B1172: of two gauges at one site, one was dropped if the sample was dry

**Found by** an independent check.

**How it showed.** Four stations gave 3 values, with the mean 2.67 for 2. Every wet day was then refused.

**Cause.** `RepeatFinder` took equal positions and values for proof of a copy, in lists too, though the values were zeros and the ids differed.

**Fix.** A list keeps every entry unless it has no names, nothing differs between any entries that share a position, and their values could hardly agree by chance.
A grid in which only zeros would go is asked about. See [the decision](../decisions/no-drop-on-a-guess.md).

**Test.** `test_entries_of_a_list_that_share_a_position_all_stay` and its neighbours, in `python/test_dropped_cells.py`.
