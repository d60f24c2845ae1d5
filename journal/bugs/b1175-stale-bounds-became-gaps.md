# B1175: stale bounds became gaps, unseen

**Found by** an independent check.

**How it showed.** After `interp`, 6,400 of 10,000 cells found a partner, and after `coarsen` 2,500.

**Cause.** xarray keeps the width of the bounds, and the readers believed any gap.

**Fix.** A sample of four or more lines with a gap between all of them is asked about, and `--gaps real` keeps them. The reading says of any axis that it has gaps.

The first rule asked whenever both axes had such gaps, and so questioned a real file: every 100th point of ERA5, whose bounds are true.
So gaps of whole lines pass if the history has NCO's stride, or if they span over 50 lines, which is hardly a block that anyone averages.

Nor is this asked about: gaps along one axis alone, which whole lines would fill. That is what thinning gives, and CF's bounds are then true. `coarsen` along one axis gives the same numbers, and only the printed reading tells of it: `known/test_readers_doubts.py`.

**Test.** `test_bounds_that_are_left_over_from_a_finer_grid_are_asked_about`, in `python/test_what_files_name.py`.
