# B289: reducing a written job's result lost its outer boxes

**How it showed.** 750 of 972 cells were kept.

**Found by** an independent check.

**Cause.** The job's `region` was taken for the box round its groups' centres, but an outer box's centre may lie outside it.

**Fix.** The box is that of the centres, by the function that other reductions use.

**Test.** `test_a_written_job_keeps_its_outer_boxes_as_a_stage`, in `python/test_labels.py`.
