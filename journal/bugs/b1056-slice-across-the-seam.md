# B1056: a slice across the seam lost its columns to a mask

**Found by** an independent check.

**How it showed.** `x.sel(lon=slice(350, 40)).where(land > 0)` kept 30 of 180 cells.

**Cause.** The selection was labelled 350 to 400, which no other array of that grid is.

**Fix.** It keeps the file's labels, in eastward order: 350 to 359, and 0 to 40.

**Test.** `test_a_slice_across_the_seam_keeps_its_labels`, in `python/test_true_labels.py`.
