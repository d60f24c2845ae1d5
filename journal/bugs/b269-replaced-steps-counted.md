# B269: a stage of single cells crossed between sites after a compaction

**How it showed.** Once its steps were ingested again and compacted, a refused job ran, and sent its cells across the links.

**Found by** an independent check.

**Cause.** An estimate from whole batches decided whether the stage was unreduced.

**Fix.** `CellsBehind` counts the steps and granules that the snapshot sees. Only a region's share of a swath or a curvilinear grid is still estimated.

**Test.** `test_replaced_steps_do_not_make_a_stage_reduced`, in `answers/test_cells_behind.py`.
