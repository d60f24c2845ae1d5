# B1177: Python refused a grid in which a cell had no position

**Found by** an independent check.

**How it showed.** An ocean model with blocks of NaN, and the export of any grid with dropped cells, were refused with no remedy.

**Cause.** Python never learnt to drop cells from a grid, though it did from a swath.

**Fix.** It drops and counts them, with no command. An axis that reaches beyond a pole still goes to the command. An export now also carries which repeated cells its dataset drops, so that a dataset that is created from it takes the producer's files.

**Test.** `python/test_readers_agree.py`, and `test_an_export_with_dropped_cells_makes_a_dataset_that_takes_the_original`, in `python/test_what_files_name.py`.
