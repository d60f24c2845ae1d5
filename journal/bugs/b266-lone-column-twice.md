# B266: bilinear regridding counted a zonal cell twice

**How it showed.** `count` was 2 and `sum` was doubled.

**Found by** an independent check.

**Cause.** A lone column round the globe was both its own neighbours.

**Fix.** It has the share 1. Snapshots from before format 8 keep their answer, with a warning.

**Test.** `test_bilinear_regridding_takes_a_zonal_cell_once`, in `answers/test_passing_on.py`.
