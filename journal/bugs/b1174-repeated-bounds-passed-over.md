# B1174: bounds that were repeated along time were passed over

**Found by** an independent check.

**How it showed.** After `open_mfdataset`, a join found 360 partners for 120.

**Cause.** Both readers took bounds of an unexpected shape for none.

**Fix.** Bounds that are the same along every other dimension are read. Any other shape is asked about. Python also refuses misshapen time bounds, and follows a reading that ignores bounds.

**Test.** `test_bounds_that_were_repeated_along_time_are_read`, in `python/test_what_files_name.py`.
