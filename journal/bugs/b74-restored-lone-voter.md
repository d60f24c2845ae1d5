# B74: a restored lone voter led, though a member without a seat had later ingests

**How it showed.** A federation of 3 x 1 was recovered from one node, and a second joined, which got no seat. An ingest was acknowledged by both. The voter's machine was restored while the other was paused.
It elected itself after 6 s, and a job read the old values with exit 0. The other node then stopped, with the only copy of that entry. It was the same in a federation that had grown from one node to two.

**Found by** an independent tester of the operator's tools.

**Cause.** If no mark vouches for a floor, [every seat must answer](b01-restored-disk-votes.md), since a quorum is never restored at once. But with few seats, a promised loss can take them all. [Acknowledgements then rest on other members](b44-too-few-seats-after-a-recovery.md), whom nobody asked.

**Fix.** If there is one seat, or fewer than the plan has, such a voter also waits for every member (`DiskTrust.mayBeOutgrown`). If one is ahead, it goes on waiting, and `recover` keeps that member's log.

**Tests.** `RestoredDisksTest.aRestoredLoneVoterWaitsForAMemberWithoutASeat` and the test after it.

**Cost.** In a federation of two nodes, or one that lacks seats after a recovery, a reboot of the voters stops the catalog while any member is down, until that is back or an operator runs `recover`.
