# B365: a mark for missing cells was passed over

**Found** by an independent check. With `nodatavals`, `missing_values` or `fill`, -9999 was data, and nothing was asked.

**Cause.** `products.yaml` called every name like `*missing*` harmless, but only seven such names were read.

**Fix.** Names with one meaning are read. Any other that may be a mark is asked about, even if it is 0, has a harmless word beside it, or the packing is `usual`. `MissingData` may be a count, so it is not guessed. Earlier datasets [refuse such files](../decisions/former-readings.md).

**Test.** `test_a_mark_for_missing_cells_is_read_or_asked_about`, in `testing/e2e/answers/test_libraries_meanings.py`.
