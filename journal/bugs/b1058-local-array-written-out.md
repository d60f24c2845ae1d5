# B1058: A computed climatology was written out for every step

**Found by** an independent check.

**How it showed.** `x.groupby("time.month") - normal`, with 1 MB of `normal` in memory, took 790 MB before it was refused, for a selection of 242 MB.

**Cause.** Every selection from a local array was gathered at once, and `tables.table` copied and sorted the result.

**Fix.** Above 262,144 values the selection stays a view, which is lowered as a table of the array's own positions. A sample refuses a large table with no copy. Formulas of labels over two dimensions stay formulas, and numpy reduces a broadcast array without writing it out. The same case now takes 4 MB.

**Test.** `python/test_lowering.py`, `test_a_local_array_is_not_written_out_for_every_cell`.
