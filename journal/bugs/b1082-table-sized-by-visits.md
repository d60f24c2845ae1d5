# B1082: a table with levels was sized as if each visit had a row

**Found by** an independent check.

**How it showed.** A table of at most 113 MB was refused as 19.8 GB.

**Cause.** `Job.resultBytes` was given visits, took them for cells, and multiplied by the groups of `by` again.

**Fix.** It takes visits, and divides them by the visits of one cell where the rows are cells. A result by trixel is still bounded by the visits.

**Test.** `test_a_table_with_levels_is_sized_by_its_cells`.
