# B314: MRMS's ZDR lost its values of -1 and -3

**Found** by an independent check. Its units were "-99", too.

**Cause.** Two rows of GDAL's table have the next column in their names, so the correction of their units never matched.

**Fix.** The name ends at the comma. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_the_zdr_of_mrms_may_be_negative`, in `testing/e2e/answers/test_libraries_meanings.py`.
