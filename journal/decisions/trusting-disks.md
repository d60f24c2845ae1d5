# What a node may believe of its disks

**Problem.** Independent checks lost acknowledged data in three ways: [a failed sync](../bugs/b1220-pieces-only-in-the-page-cache.md), [a second process](../bugs/b1152-two-processes-on-one-disk.md), and [a `dir` from a backup](../bugs/b1020-cold-backup-without-disks.md).
No fix may change a format, since a node must be able to go back to 0.4.0.

## Bytes that only the page cache has

Tried with ext4 on a thin volume, on Linux 7.3: 100,000 bytes were appended while the pool was full, and their sync failed.

| then | read at once | after mounting again |
|---|---|---|
| Sync again | All, from the cache | |
| Evict them (`posix_fadvise`) | An I/O error, at every try | 2,288, and zeros |
| Read with `O_DIRECT` | An I/O error | 2,288, and zeros |
| Write them again, sync, evict | All | All |

- **Evicting alone** was built first, on the guess that such pages would read as zeros. It lost nothing, but the errors kept the whole disk out until it was mounted again, and would have kept a node without `disks` from starting.
- **Passing over what cannot be read** would cure that. But an error that passes would then hide acknowledged pieces until the next start.
- **Writing everything again**, as the Raft log does, would write 80 TB to rebuild an index.
- **Chosen:** write again only the pages that are cached (`mincore`), since no others can lie, and then evict the file. After a reboot that writes nothing. If the disk is read-only or has no room for a second copy, eviction alone keeps it safe.

The cost falls on a start after a kill: the part that the index had not saved, about a segment a disk, is written and read once more. A page that the disk had misread into the cache would be written back as it is. Its record fails its checksum, and is repaired.

## The lock

The JDK's lock needs a file that is open for writing. A full or read-only disk could not be locked, and closing any other channel to that file in the process would release it. `flock` on the folder has neither fault, and leaves no file. It keeps the disk busy for `umount`, as open segments already did.

A node that finds one disk locked does not start on the others, since two processes would give out the same numbers.

## A `dir` that is older than its disks

It shows in three ways: a segment's number is beyond those that `dir` has reserved; a disk with segments is new to `dir`; or the index has live pieces in a segment that its disk has deleted. The last catches a copy that was made while the node ran.

- **Refusing to start** would break the restore of one machine, which only has to catch up.
- **Listing the later ingests** needs a file that grows, and that follows pieces as they are rewritten.
- **Keeping them whatever the catalog says** would leak every ingest that was under way when a `dir` was lost.
- **Chosen:** one empty file. While it exists the node does not *propose* to abort what it found at its start, but obeys other nodes' aborts. If one machine went back, the others settle every ingest, and the file goes by itself. If all did, nobody proposes anything, and the operator decides.

The cost: after `recover --from` on new `dir`s and old disks, later ingests keep their space until the operator deletes that file.
