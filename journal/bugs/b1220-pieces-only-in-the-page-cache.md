# B1220: a recovery adopted pieces that only the page cache had

**Found by** an independent check, on ext4 over a thin volume.

**How it showed.** A node was killed while it synced copies of its pieces, and one sync failed at its next start. It took the copies for durable, and deleted the originals. After a clean reboot an acknowledged ingest was gone.

**Cause.** Linux keeps the pages of a failed write in its cache, marked clean, and reports the error once. `IndexRecovery.scan` read the records from there, and its second sync wrote nothing.

**Fix.** Every recovery goes through that scan: at a start, at a reload of the index, and when a disk returns. It now calls `CachedPages.settle` first, which writes the cached pages of the unindexed part again, syncs them, and evicts the file. The scan then reads the disk itself.
A piece counts for receipts and proofs only once it is indexed, so those rest on the disk too. [The decision](../decisions/trusting-disks.md) has the options.

**Test.** `testing/e2e/faults/test_failed_syncs.py`, on a real thin volume.
