# B1321: the next month's export overwrote the first half of a granule

**Found by** an independent check.

**How it showed.** A swath was exported month by month into one folder. The orbit over midnight kept only its February part, and the folder had 300 of 360 cells.

**Cause.** A part had its whole granule's file name, and any export of the dataset could be overwritten.

**Fix.** A granule's file records its window and the times of its cells. It is overwritten only by an export whose window holds those. Otherwise the new file gets a checksum of its window in its name. A grid's files are overwritten as before, since none of them holds a part of a step's time.

**Test.** `test_a_part_of_a_granule_replaces_no_other_cells`.
