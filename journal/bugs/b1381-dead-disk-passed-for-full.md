# B1381: a dead disk passed for a full one

**Found by** an independent check of the fix for [B1024](b1024-read-only-disk.md), which had caused it. No release had it.

**How it showed.** A device died under ext4. The disk was `full`, its pieces still counted, and `status --check` succeeded. After three such deaths an ingest was lost.

**Cause.** ext4 aborts its journal and then says "Read-only file system", which the probe had come to excuse. The probe's reads all came from the kernel's caches.

**Fix.** Whenever the probe excuses its write, for any reason, it evicts the label and its own file from the page cache and reads them. It reads both, since btrfs keeps a file as small as the label among its metadata.
Failing every disk that turns read-only was the other choice. But such a disk is tried again, and would then pass as one that had been read-only from the start.

**Cost.** Two small reads a second on a disk that refuses writes.

**Test.** `test_a_dead_disk_that_calls_itself_read_only_has_failed`.
