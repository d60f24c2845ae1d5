# B455: a packed TIFF lost its valid range

**How it showed.** After B321's fix, flags above a lone `valid_max` counted as data.

**Found by** an independent check of the fixes.

**Cause.** Every range of a packed NetCDF source was taken to be applied by GDAL, which applies only one with two whole ends.

**Fix.** A lone end counts, and a range with fractional ends is refused.

**Test.** `test_a_tiff_keeps_a_range_that_gdal_has_not_applied`, in `answers/test_libraries_meanings.py`.
