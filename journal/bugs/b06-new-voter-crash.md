# B6. One crash of a new voter ended the catalog

**How it showed.** A federation of one node was growing. Its first new voter was killed just as the joint configuration was logged, and started again with its disk. The catalog never came back.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A node ran Ratis if its replica listed its seat, or if it had an offer, which is kept in memory. But a seat counts from the moment that it is in the leader's log, and the replica
lists it only once that is committed. Without this vote there was no leader, who alone could offer the seat again. And had Ratis run, it would have given no vote ([B5](b05-new-seat-cannot-be-elected.md)).

**Fix.** No seat is logged before its node has begun a log. So a node that has a log for its present disk runs Ratis whenever it hears of no leader and cannot write to the catalog, and stops again once the catalog
works without it (`MembershipManager.mayHaveUnknownSeat`). A durable offer would not have been enough, since an offer must expire. One node now also grows to three in one step, so that no single newcomer is needed.

**Tests.** `SeatChangesTest.aGrowingFederationIsRestartedHalfWay`, with and without the joint entry at the newcomers.

**Cost.** Such a node starts Ratis about 3 s later than a known voter. Former voters run Ratis while the catalog is down.
