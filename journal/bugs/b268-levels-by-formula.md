# B268: a stage that copied one level crossed between sites

**How it showed.** On four sites, a copy of a level that a formula picks crossed as `partial` bytes.

**Found by** an independent check.

**Cause.** Every level that the formula might pick counted as read of each cell.

**Fix.** `LevelsRead` counts what one cell reads: fixed levels, those that loops give, and one for a formula of place or time.

**Test.** `test_a_copy_of_a_level_picked_by_formula_is_unreduced`, in `answers/test_cells_behind.py`.
