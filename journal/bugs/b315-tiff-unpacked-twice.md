# B315: an unscaled TIFF was unpacked again

**Found** by an independent check. 290 K became 282.9.

**Cause.** `gdal_translate -unscale` leaves the source's packing among the band's tags, and those were applied.

**Fix.** Only GDAL's own scale applies. Leftover tags are dropped on floats, with the range that went with them, and asked about on integers, which may still be packed. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_a_tiff_is_not_unpacked_by_leftover_tags`, in `testing/e2e/answers/test_libraries_meanings.py`.
