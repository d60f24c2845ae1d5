# B109: a node that missed an upgrade numbered versions in its own way after a recovery

**How it showed.** A node was down during an upgrade and a recovery, and came back with its old code. It joined, and gave the same ingests other versions than its peers, even once it was upgraded. A job there missed an acknowledged ingest, with exit 0.

**Found by** an independent tester of [B85's first fix](b85-two-recoveries-one-backup.md), which caused it.

**Cause.** Older code ignores the new fields of the founding entry, and the hash chain did not cover them. So nothing noticed that the states differed.

**Fix** (`HistoryChain`). The history now covers the version with which a recovery goes on. Older code gets another hash, and stops at the next entry, before it is ready, as for any fork.
Raising the catalog's format would have done it too, but every federation would then have had to be loaded anew.

**Test.** `HistoryChainTest.aReplicaThatTookARecoveryWithoutItsVersionStopsAtTheNextEntry`.

**Cost.** Such a node needs an empty folder. If it is given a seat by the recovery and comes to lead, it is the upgraded nodes that stop. So upgrade every node before it meets a recovered catalog.
