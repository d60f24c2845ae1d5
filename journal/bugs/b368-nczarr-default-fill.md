# B368: unwritten doubles in netCDF-C's Zarr were data

**Found** by an independent check. A mean of 280 came out as 3e36.

**Cause.** netCDF-C writes six digits of its default fill, which equal the default only as float32.

**Fix.** Both the rounded number and the exact one are marks.

**Test.** `test_unwritten_doubles_of_netcdf_c_s_zarr_are_missing`, in `testing/e2e/answers/test_libraries_meanings.py`.
