# B1380: a `dir` from a snapshot was not seen to be older than its disks

**Found by** an independent check of the fix for [B1020](b1020-cold-backup-without-disks.md).

**How it showed.** `dir` was copied while the node ran, and put back after a compaction. The node swept the compaction's pieces, which were the only cells, so the later `dir` had lost them too.

**Cause.** To the node such a copy looks like a kill. Numbers of segments are reserved by the thousand, and the copy's index had not been flushed, so no sign showed.

**Fix.** `WriteClock` is a count in `dir` that rises about once a second while the disks are written. Each probe writes the durable count where it wrote zeros, so a disk that is ahead proves an older `dir`. Release 0.4.0 reads neither.

| option | verdict |
|---|---|
| Reserve numbers one at a time | It misses ingests into the open segment, and a full `dir` would stop all new segments. |
| Tick before each write is acknowledged | It closes the last second, but adds three syncs to every write. |
| Tick after writes, beside the probe | Chosen. |

**Cost.** A small durable file is replaced in `dir` once or twice a second while listed disks are written. An idle node writes nothing more.

**What is left.** A node that ends within a second of its first write after the snapshot has not recorded that write. Nor has one whose `dir` was full meanwhile.

**Test.** `test_recover_names_what_is_gone_and_the_later_folder_still_has_it[True]`.
