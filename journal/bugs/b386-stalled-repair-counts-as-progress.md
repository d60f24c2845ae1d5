# B386: a disk without inodes looked well

**Found by** an independent check.

**How it showed.** It was called neither full nor failed. Repair fetched the same pieces every second, and counted them as repaired.

**Cause.** Only free bytes decided whether there was room, and a piece was counted when it arrived.

**Fix.** After a failed put the store has no room until a new trial file of that size, up to 1 MiB, can be written. That stops the fetching, and shows in `status` and the metrics. Pieces count once they are stored.

**Test.** `ReclaimTest.aDiskThatFailsAPutDespiteFreeBytesIsFullUntilItTakesWrites`.
