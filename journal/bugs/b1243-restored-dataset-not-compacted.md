# B1243: a restored dataset's waiting ingests were not compacted

**Found by** an independent check.

**How it showed.** Twenty small batches stayed as they were after a drop and a restore.

**Cause.** `CompactionBacklog` forgot a dropped dataset's work, and never read those ingests again.

**Fix.** It remembers which datasets it forgot, and builds its list again when one comes back, as a new leader does. Keeping their work in the list would let a large dropped dataset fill it for a week.

**Test.** `test_a_restored_dataset_is_compacted`.
