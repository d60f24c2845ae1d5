# B419: a slice between a grid's own float32 positions dropped its end

**How it showed.** A curvilinear grid lacked its outer rows.

**Found by** an independent check.

**Cause.** Every float32 label was read as its shortest decimal, which is how only rectilinear axes are stored.

**Fix.** Other positions are read exactly. On a rectilinear axis, a float32 that has passed through `float()` now finds its centre too.

**Test.** `test_a_curvilinear_grid_is_cut_at_its_own_float32_positions`, in `python/test_labels.py`.
