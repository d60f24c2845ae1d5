# B69: a removal that would be refused kept the only survivor from recovering the catalog

**How it showed.** `member remove` named the leader, and the other voters were lost before that entry was committed. `recover` then said for ever that the survivor was being removed. Nothing was lost, but nothing could be read.

**Found by** [reading](b30a-false-catalog-spread.md#an-independent-attempt), and then brought about in a test.

**Cause.** A recovery gives no seat to a node whose removal is in the unapplied end of the kept log, and does not let it coordinate. It cannot tell whether that removal will be refused.

**Fix.** A node never reports its own removal from its own log. Raft sent it that entry, so it had a seat or was getting one, and then a removal is refused. So the node with the kept log can always recover the catalog.
Another node that a refused removal names still gets no seat from the recovery. It gets one afterwards, as any node does, and [meanwhile the copy rule holds](b44-too-few-seats-after-a-recovery.md).

**Test.** `RecoveryTest.theOnlySurvivorRecoversThoughItsLogEndsWithItsOwnRemoval`.

**Cost.** None.
