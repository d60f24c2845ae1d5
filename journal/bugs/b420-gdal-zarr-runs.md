# B420: in GDAL's Zarr, another run replaced the stored one

**Found** by an independent check. Two scenarios went through `gdal_translate -of Zarr`, and the second replaced the first.

**Cause.** `GdalRasters` dropped every `NC_GLOBAL#` attribute.

**Fix.** They are asides of the array's group, as they are of a TIFF. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_gdal_s_zarr_keeps_its_source_s_member`, in `testing/e2e/answers/test_descriptions.py`.
