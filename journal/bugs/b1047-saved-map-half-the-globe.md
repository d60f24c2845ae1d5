# B1047, B1141: a saved map met half of its own grid

**Found by** an independent check.

**How it showed.** On a grid from 0 to 360, `x - x.mean("time").save("m").v` had half the cells.

**Cause.** A saved dataset knew nothing of its source's labels, so it ran from -180. So did a computed map on a curvilinear grid.

**Fix.** A stage, and so a saved result, takes the labels of the grid that it lies on. Earlier saves keep theirs, and pair modulo 360. See [the decision](../decisions/true-labels.md).

**Test.** `test_axes_have_their_files_values_through_selections_and_saves`, in `python/test_true_labels.py`.
