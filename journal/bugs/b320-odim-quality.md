# B320: ODIM volumes with quality fields were called damaged

**Found** by an independent check. A field with only a `how`, or with a legend, refused the file.

**Cause.** xradar takes every group of a sweep for a quantity, and every array in it for bins.

**Fix.** xradar gets a temporary copy without legends, and without quality fields that are undescribed or bear another field's name. Described ones stay variables, since datasets have them.

**Test.** `test_quality_fields_and_legends_do_not_spoil_a_volume`, in `testing/e2e/answers/test_archive_formats.py`.
