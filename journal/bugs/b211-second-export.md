# B211: a second export left a deleted granule's file unmentioned

An independent check found it. The folder ingested to 6 cells for 2.

**Cause.** Only the files of the same name were looked at.

**Fix.** An earlier export's other files are named. Removing them would lose the work of those who export a year at a time into one folder.

**Test.** `test_load_outcomes.py`: `test_a_deleted_granule_is_not_counted_and_its_earlier_export_is_named`.
