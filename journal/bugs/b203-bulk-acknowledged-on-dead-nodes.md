# B203: a bulk ingest was acknowledged on the copies of dead nodes

**How it showed.** On 1 x 10, two holders lost their disks while a bulk commit was installed. It was acknowledged 29 s later with one copy of a tile, and one more loss destroyed that.

**Found by** an independent check.

**Cause.** Copies were counted only before the installation, which may take minutes. A repeated `CommitParts` or an `AbortParts` reported the commit without counting at all.

**Fix.** Every reply that reports a commit passes `Acknowledgements`, which counts the copies of the version, and has other nodes stand in for lost holders ([the decision](../decisions/counting-at-the-acknowledgement.md)).

**Tests.** `faults/test_acknowledgements.py`, the case `bulk`.
