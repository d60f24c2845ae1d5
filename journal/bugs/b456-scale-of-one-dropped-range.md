# B456: a scale of 1.000000e+00 dropped a TIFF's range

**How it showed.** After B315's fix, a mean was 34.97 for 10.

**Found by** an independent check of the fixes.

**Cause.** Only some spellings of 1 and 0 counted as no packing.

**Fix.** An exponent and a trailing `f` are understood.

**Test.** `test_a_tiff_keeps_a_range_that_gdal_has_not_applied`, in `answers/test_libraries_meanings.py`.
