# B230: `dataset show` miscounted cells after a delete

An independent check found it. It gave 21 cells for 2.

**Cause.** The catalog knew only a batch's sum, and gave each unit an equal share.

**Fix.** From format 8 on, a batch of unequal units records each one's cells. The catalog has no such counts for earlier batches.

**Test.** `test_load_outcomes.py`: `test_a_deleted_granule_is_not_counted_and_its_earlier_export_is_named`.
