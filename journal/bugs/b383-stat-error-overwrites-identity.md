# B383: one failed stat overwrote a node's identity

**Found by** an independent check.

**How it showed.** A lone node never started again after one error at `catalog/identity`.

**Cause.** `Files.exists` is false on any error.

**Fix.** `FileStatus` throws unless the file is really absent. The identity, checkpoint, vote, logs, state folder, permit, revocations and a local cluster's files are looked for through it.

**Test.** `test_failed_calls.py::test_an_error_is_not_taken_for_absence`.
