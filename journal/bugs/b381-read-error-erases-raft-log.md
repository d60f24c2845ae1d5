# B381: one failed read erased a voter's log

**Found by** an independent check.

**How it showed.** One read failed as a voter started. It voted without its last segment, a job lacked an acknowledged ingest, and that version was given again.

**Cause.** Ratis read the log after our check, under `WARN_AND_RETURN`, and deleted what it could not read. Our check also took a failed read for a torn write.

**Fix.** `LogFiles` reads, cuts and closes the segments itself, and Ratis throws. `StorageGuard` covers the other places where Ratis takes an error for absence. See [the decision](../decisions/disk-errors.md).

**Test.** `LogFilesTest` and `test_failed_calls.py`.
