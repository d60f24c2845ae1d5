# B376: a Python bulk ingest was lost with its site

**How it showed.** It raised `STALE_INGEST` minutes after the cut.

**Found by** an independent check.

**Cause.** Each part waited at every lane of the cut-off site, the lease ran out, and the client never started again.

**Fix.** A part leaves a node that is cut off, and the other lanes are then given up. An aborted ingest starts again under a new id, once the catalog has confirmed the abort.

**Test.** `test_a_bulk_ingest_that_was_aborted_starts_again`, in `python/test_failover.py`.
