# B432: The export of a namesake replaced any unit

**Found** by an independent check. The export of a dropped `tas` replaced the steps of a new `tas` of another member.

**Cause.** An export was taken for a dataset's own by the name alone.

**Fix.** Its note has the dataset's generation too. **Still open:** another federation's dataset of the same name and generation passes, since a dataset has no identity beyond its federation. Checking the export's `snapshot_id` against the catalog's history has not been tried.

**Test.** `test_the_export_of_a_dropped_namesake_is_not_a_dataset_s_own`, and for what is open, `known/test_foreign_export.py`.
