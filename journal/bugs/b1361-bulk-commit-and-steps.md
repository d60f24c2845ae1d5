# B1361: a bulk ingest's commit did not check its steps' bounds

**Found by** an independent check of the fix for [B1325](b1325-month-replaced-its-first-day.md).

**How it showed.** Hourly steps were stored while a bulk ingest of days was under way, and its commit replaced three of them.

**Cause.** Each part was checked as it was stored, but the check at the commit was given no steps.

**Fix.** `ChosenParts` gives them, a part at a time. That reads the staged batches once more, for a dataset with bounds.

**Test.** `test_bulk_ingests.py`'s commit of days over hours.
