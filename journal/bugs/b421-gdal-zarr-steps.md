# B421: GDAL's Zarr of several steps was refused

**Found** by an independent check. It was said to have no time, or no latitude.

**Cause.** Only one of GDAL's three layouts of bands was known.

**Fix.** `Band1`, `Band2` and so on are stacked where they are as many as the times. Bands may also come last, with the coordinate system in `pam.aux.xml`.

**Test.** `test_gdal_s_zarr_has_steps_however_it_keeps_its_bands`, in `testing/e2e/answers/test_libraries_meanings.py`.
