# B1152: a second process erased pieces on a node's disks

**Found by** an independent check.

**How it showed.** A second process of a node, with an empty `dir`, levelled the first one's disks. It deleted a segment to which the first had appended an acknowledged ingest.

**Cause.** Only `dir` was locked. And with a new `dir` and no label in sight, bare mount points were taken for new disks. Their segments began at 1 again, so the real disks were refused when they came.

**Fix.**

- `MountedDisk.claim` locks the disk's folder of segments before anything in it is read, and holds the lock until the last call has returned. Labelling locks the disk's root. A node that finds a disk locked at its start refuses to start. Later, that disk is `failed` until it is free.
- A folder is not labelled while `/etc/fstab` has a file system for it that is not mounted.
- A new `dir` begins its segments' numbers at random, so disks that come late are taken back with their pieces.

A process of release 0.4.0 takes no such lock. A mount point that no table lists still looks like an empty disk. Pieces that are written there count as lost once it is covered, and are repaired.

**Test.** `ReplacedFolderTest`.
