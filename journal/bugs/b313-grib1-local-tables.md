# B313: NARR's rain was a probability

**Found** by an independent check. It was named `tpg5`, in percent.

**Cause.** ecCodes falls back on ECMWF's table where it lacks a centre's own.

**Fix.** A local parameter of another centre that only ECMWF's table explains is known by its numbers, without units, as in GRIB2. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_a_centre_s_own_table_is_not_taken_for_ecmwf_s`, in `testing/e2e/answers/test_libraries_meanings.py`.
