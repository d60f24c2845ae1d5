# B13: a leader whose disk hung went on leading

**How it showed.** With the leader's disk frozen, every job and write at every site failed with `CATALOG_UNAVAILABLE`.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Heartbeats need no disk, so nobody stood for election. Only followers had a watchdog.

**Fix.** While [the disk has failed](b11-dead-disk-unnoticed.md), Ratis is closed, by a thread that never touches the disk before that, and is not started. Nor is the disk judged meanwhile, so it keeps its seat unless a spare takes that after 30 s.
A leader also closes Ratis if it has entries to sync or apply and has done neither for 10 s, which covers a hang of the catalog's files alone. The job of the first report now takes 13 s.

**Tests.** `FailedDisksTest`, which needs no root, and `faults/test_hung_disks.py`, in which all disks also hang at once.

**Cost.** The catalog waits for about 12 s before another leads, and for an election after a stall of all disks that was longer than 10 s.
