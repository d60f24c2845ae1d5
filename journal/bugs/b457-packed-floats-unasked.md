# B457: a packed float TIFF was stored unscaled

**How it showed.** After B315's fix, 290 K was stored as 29000.

**Found by** an independent check of the fixes.

**Cause.** All floats were taken to be unpacked.

**Fix.** Only those that GDAL made of NetCDF are. Others are asked about.

**Test.** `test_a_tiff_keeps_a_range_that_gdal_has_not_applied`, in `answers/test_libraries_meanings.py`.
