# B11: `status` overlooked a dead disk

**How it showed.** The disk of a node without a vote gave only errors. A minute later `status` said `fully_replicated`, with no node down and nothing at risk.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Pings and `status` never touch the disk, and an idle node has no reason to.

**Fix.** `DiskWatchdog` syncs a small file every second, and watches that and every read, write and sync of a segment. Five errors in a row, or one call that has waited for 10 s, mean that the disk has failed.
`DiskFence` then refuses every call, pings included, so everybody treats the node as down by the paths that exist for that. Only `status` is told why.

The node does not exit, as CockroachDB's does. A process that waits for a disk cannot even be killed, a local federation has no supervisor, and one stall of a shared disk would end all nodes at once.
Since a false alarm ends with the call that raised it, the limit can be half of CockroachDB's. The watchdog counts its own looks instead of reading a clock, so a pause or starvation does not count.
It times single calls, so many slow ones do not add up. The file is overwritten in place, and errors on a full disk are ignored.

**Tests.** `DiskWatchdogTest`, `PacedCallTest`, and `faults/test_disk_errors.py`, of which only `test_status_notices_a_dead_disk` needs root.

**Cost.** One sync of 4 KiB a second at each node, and an entry in a set for each read of a segment; not measured. A disk that takes over 10 s for one small call costs its node until that returns.
`NodeStatus` has a new field. Errors that strike only reads of single pieces are still found by [reading them](b12-unreadable-copy-counted.md), and a wait for a mapped page is not watched.

**Before the watchdog knows.** An independent tester saw `status` exit with 1 (`INTERNAL`) at a node whose disk had just died, though it knew 14 others. An error of the catalog's files was reported as a bug, on which no client fails over,
and the watchdog takes five seconds. `ServedCall` now reports it as `NODE_UNREACHABLE`. The test is in `PacedCallTest`.
