# B316: pixels under an alpha band counted

**Found** by an independent check. A mean of 100 was 25, and with a rounded no-data tag -2.6e38.

**Cause.** GDAL's mask heeds only some alpha bands, and the mark was compared exactly.

**Fix.** Every alpha band hides the pixels where it is 0. A mark that text may have rounded goes through GDAL's mask. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_an_alpha_band_of_any_type_hides_pixels` and `test_a_tiff_s_mark_may_be_rounded`, in `testing/e2e/answers/test_libraries_meanings.py`.
