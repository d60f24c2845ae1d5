# B1001: cells that were opened again were refused as an expired job

**Found by** an independent check.

**How it showed.** With jobs kept for under 12 hours, an idle process could not read the newest version's cells again.

**Cause.** The client keeps one export id for each dataset and snapshot, and the catalog refuses an id whose record has expired.

**Fix.** On that refusal the client draws a new id, for the same snapshot, and asks once more. Datasets that are still open take it too.

**Test.** `test_cells_open_again_once_their_export_has_expired`, in `python/test_newest_version.py`.
