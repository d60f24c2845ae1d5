# B321: GDAL's `valid_range={150,400}` was refused

**Found** by an independent check. It was said not to be plain numbers.

**Cause.** GDAL writes a list in braces.

**Fix.** The TIFF reader takes ranges and marks out of their braces. It drops the range of a packed NetCDF source, whose type is lost, and which GDAL has applied.

**Test.** `test_a_tiff_s_range_may_be_in_braces`, in `testing/e2e/answers/test_libraries_meanings.py`.
