# B367: a valid range in netCDF-C's Zarr hid every value

**Found** by an independent check. A packed temperature with a range of floats was stored as all missing.

**Cause.** JSON has `150` for the float, and the type in `_nczarr_attr` was not read. So the range was tested on the packed numbers.

**Fix.** Attributes have the type that netCDF-C recorded. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_the_attributes_of_netcdf_c_s_zarr_keep_their_types`, in `testing/e2e/answers/test_libraries_meanings.py`.
