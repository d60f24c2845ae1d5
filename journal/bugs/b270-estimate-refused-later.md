# B270: a compaction made a confirmed job too large

**How it showed.** A confirmed job and a tagged one were refused with `LIMIT_EXCEEDED`.

**Found by** an independent check.

**Cause.** The estimate counted whole batches, with units that came after the snapshot, and was checked at each fetch.

**Fix.** It counts the snapshot's share of each batch. Estimates of bytes refuse only at admission, and a detached job is refused before it is written.

**Test.** `test_a_compaction_does_not_make_a_job_too_large`, in `answers/test_cells_behind.py`.
