# B222: before `upgrade finalize`, a plain drop was a purge

An independent check found it. `dataset restore` asked for a finalize, and then found nothing.

**Cause.** Format 6 keeps nothing of a drop, and only `--purge` was a new field.

**Fix.** Without `--purge`, both the node and the client need format 7. The client checks too, since earlier nodes do not.

**Test.** `test_unfinished_upgrade.py`, and `DatasetClientTest`.
