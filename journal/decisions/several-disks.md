# Several disks a node

**Problem.** A node of the real federation holds 80 TB on a dozen disks, and had one volume. Without RAID a failed disk cost the node, and its refill 17 to 20 days (an estimate from small refills).
With RAID 6 it cost a fifth more disks. [The manual](../../docs/operations/disks.md) says what an operator sees.

**Decision.** Keep one store, one group commit and one index, in `dir`. Deal the pieces over the disks, put each disk behind a bulkhead, and treat its loss as a restart with absent segments, which repair already handles.
Locks, and a `dir` that is older than its disks, [came later](trusting-disks.md).

| class (`server/disk`) | job |
|---|---|
| `DiskBay`, `MountedDisk`, `DiskLabel` | One listed path: whether what is there may be used, its probe, and the verdict. |
| `Volume`, `DiskThreads` | One folder of segments while it is in use, and the threads that alone may hang in it. |
| `DiskRoster` | `pieces/disks`: the paths that have had a disk, and the sequence of segment numbers. |
| `PieceAppender`, `PieceDealer` | Deals each group over the disks, and again if one fails. |
| `DiskRecovery` | Replays a disk's segments into the index, at a start and when it returns. |
| `DiskLeveller` | Evens the disks out after a change, and empties `dir`. |

A disk has `label`, and `segments-ID/` with its segments, `probe` and a copy of `origin`. Records are as before. The index gains two keys for each segment on a listed disk: whose it is, and how much of it has been indexed.
A node without `disks` writes none of these, starts no thread for them, and makes its calls on the caller's thread as before. The catalog's log has nothing new.

## Invariants to attack

| | invariant | how | test |
|---|---|---|---|
| 1 | A put returns only once each piece is synced on a disk that was in use, and indexed. One disk's failure does not fail it. | The failed share is dealt again. | `FailedDiskCallsTest` |
| 2 | No receipt or proof counts for a piece of a lost disk, once the node has registered again. Until then it is not ready, so no witness counts it. | In order: the pieces go, repair is told, `Catalog.lapseReceipts`. Every statement is signed *before* its pieces are written or checked. | `LostDisks` |
| 3 | Nothing is written at a path without its label, unless the path is new or has `new-disk`. | All writes go into `segments-ID/`, which is made only with the label. So it holds before anybody has noticed. | `anUnmountedDisk…`, `test_several_disks.py` |
| 4 | No two disks have a segment of one number. | One sequence, reserved 1,000 at a time in the roster. If that is lost or old, 1,000 are skipped. A disk that clashes all the same is refused, even while the other is away. | `aDiskThatWasAway…`, `aNodeCanGoBack…` |
| 5 | Of two records of a key, the later has the higher segment or offset, and wins any recovery. | Current segments are closed if they are older than a record of the key, after a failed write, and when a disk comes or goes. | `theLaterOfTwoRecords…`, `aWriteThatHangs…` |
| 6 | A segment is deleted only if the index has seen all of it that was acknowledged, and points to none of it. | It becomes known in the step that indexes it. Losing a disk changes neither the disk nor the index. A reload of the index first makes all segments unknown. | `anIndexThat…` (two), `nothingIsLost…` |
| 7 | A disk that hangs holds up another thread only until the verdict, and a late call harms nothing. | Callers wait for `DiskThreads`. Reads fill private arrays. It returns only after its last call has. | `aReadThatHangs…`, `aDiskThatHangs…` |
| 8 | Whenever pieces that were counted go, that is announced, also halfway through a return, or if they move to a disk that has just been lost. | `DiskBay.fail`, `Volumes.announceIfLost` | `aDiskThatIsLostOnItsWayBack…`, `aLossIsAnnouncedAgain…` |
| 9 | Pieces of another node or federation are never adopted, and so never swept. | The label, and the copy of `origin`. | `theDiskOfAnother…` |

The tests with an ellipsis are in `SeveralDisksTest`. `test_failed_calls.py` also fails real system calls on two disks.

## Options

None of the rejected ones was built or timed.

- **Whole segments in turn**, with one open at a time. Recovery would not change. But a day's ingest would lie on one disk, and so would its scan.
- **A disk by the key's hash.** Invariant 5 would be nearly free. But a few large pieces share unevenly, and filling a new disk would rewrite all the others.
- **New pieces to the emptiest disk.** A replaced disk would take every piece for months. So new pieces go in turn, and levelling moves old ones.
- **The disk's id in the segment's number**, as first planned. A record's checksum covers only 32 bits of that, so ids must be small, and would be drawn twice once `dir` is lost. And it gives no order between disks.
- **A new disk incarnation** to lapse receipts. It would cost the node its seat, though its log is sound. Another *start* lapses the same statements, and every release understands it.
- **Any empty folder as a replacement.** It cannot be told from a bare mount point. Comparing device numbers fails for folders on one file system.

A fault that this uncovered: `SiteRelay.store` signed its receipt after the write. That was harmless while only a restart could lapse it.

A second: the first draft announced a loss once. But a write may wait 10 s for one disk while another of its group is lost, and only then point the index there.

## Known gaps

- Between a disk's failure and the verdict (1 s if it is gone, 5 s of errors, 10 s of a hang) its receipts count, as those of a node that has just died do. Puts wait for that long behind a hang.
- A node that loses a disk while the catalog is down is not ready until the catalog works.
- An older record stands in for a later one whose disk is away, if the index had not seen the older one. They have other cells only if a client sent other bytes under one key after a failed write.
- A mapped page that is evicted between the check and the copy faults on the caller's thread, as it does without listed disks.
- One unreadable sector in what a recovery must read keeps the whole disk out.
- A loss makes repair survey every batch, and the scrub still reads one piece at a time.
- Read-ahead is 6 MiB for each lane of a scan, whatever the number of disks. A read that is not mapped and cached costs a hand-off and a copy. Neither has been timed on real disks.

## An independent check

It read the store, every place that signs a receipt or proof, and the sweep. Each fault has a test in `StrangeDisksTest` that failed before its fix.

| invariant | fault | fix |
|---|---|---|
| 2, 4, 6 | A wiped node numbers its segments from 1 again. A disk from before the wipe was refused only if the clashing disk was in use. If that was away, the index took the old segments for its own, and **pieces counted that were gone**. One way there: replace `dir`, start before the disks are mounted, then mount them. | The index notes each segment's disk. A recovery claims all its numbers first, or none. |
| 4 | If both disks were there at a start, the first to be read won, and the one with the node's pieces was refused. | The same. |
| 3 | A path entered the roster only once it had a label. If a new disk gave errors and was unmounted, its **mount point was labelled and filled**. | It enters after the first try, however that ends. So a folder that could not be written at first needs `new-disk`. |
| 9 | With `dir` lost and a disk late, the node starts without pieces and may join any federation. The probe then overwrote the disk's `origin`, so the sweep would have taken **another federation's pieces**. | The probe refuses a disk with segments and another origin. |

Nothing more was found by:

- `RandomDiskFaultsTest`, 40 histories of 60 steps: puts, removals, rewrites, disks that go, return and change places, and an index that is lost or put back.
- Two node processes with two disks each, of which one was moved away and back. The node copied its 63 pieces again, wrote nothing at the mount point, and gave the same answer.
- Reading for stale receipts and proofs. Each is signed before its pieces are looked at, and repair hears of a loss before the new start is counted.
- Comparing the path without `disks` with the one before. The scan of 0.3.0 passes over the new keys of the index.

Left as they are, from reading alone:

- Invariant 5 does not hold for a key that is removed and put again: the new record may get a lower segment, and lose a rebuild of the index. Both have the same cells.
- A piece goes from disk A to B by repair, B fails for good, and A returns. Its record on A is dead and is reclaimed, and the piece is copied again. It never counts wrongly.
- A call that the kernel cannot interrupt keeps the process, its ports and its locks. Replacing that disk then takes a reboot.
- A page fault in a mapped copy holds up the JVM's next safepoint. So in the race that is named above, a hung disk stops the whole node.

That stall stays, and is in the manual's limits. It needs a page to be evicted within 50 ms of the check, on a disk that hangs just then, and peers treat the node as a paused one.
The cure is never to copy from a mapping of a listed disk. That would cost every scan a hand-off and a system call for each block, and was not timed.

## A trial on real mounts

Four node processes had three disks each, among them an ext4 loop device and a tmpfs. Each job gave the bits that release 0.3.0 had given.

| what was done | what followed |
|---|---|
| `fsfreeze`, and then an ingest | The ingest took 10.6 s. The disk was `failed`, and its 617 kB were copied again. After the thaw it came back by itself. |
| Another program filled the tmpfs | `full`, and an ingest went to the other disks. `ok` once there was room. |
| `umount -l` | `failed`. The mount point stayed empty. |
| A disk's folder was deleted, emptied, or replaced by a file | `failed`, each with its reason. |
| One disk was destroyed on all four nodes at once, which is more than three copies survive | One piece was lost. Its job was refused, and `status --check` failed. |
| A node of a cluster that 0.3.0 had written was given two disks | Its pieces moved onto them, 413 and 421 kB, and `dir` kept none. |

Not run: spinning disks, and 0.3.0 on a folder that has had disks.
