# B5. A voter that had missed a change of seats refused the only candidate

**How it showed.** A voter was down while another node got a new seat. After the promised loss a majority of seats was intact, but only the new one had the newest log. Nobody was ever elected.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** In Raft a vote depends on terms and logs alone. Ratis also wants the candidate in the voter's configuration, which only a leader can bring up to date. Its source showed five more ways
to end up with no leader, or with two:

| what happens | fix |
|---|---|
| A voter refuses a candidate that it has not heard of, and a new voter gives no vote until it has heard of its own seat. | `VotesAcrossChanges` answers those requests by Raft's rules, with Ratis's own record of terms and votes. |
| In a joint configuration a retiring voter does not stand, though it may have the longest log. | It takes the change for its reverse, which needs the same two majorities (`JointElections.letStand`). If it wins, the change is planned anew. |
| Nor does a new voter that was started again in one. | The same method starts its election timer. |
| A leader elected in a joint configuration logs the new seats alone as its first entry. If the joint entry was never committed, a majority of the old seats can elect a second leader, and both commit. | Its first entry is made joint again (`JointElections.keepJoint`). |
| A new voter's log begins where its copy of the state ended. If it leads, a voter that is behind waits for a copy that includes that log's first entry, which cannot be committed without it. | After 10 s a copy that ends just before that entry will do. |
| The voter that is behind must copy the state from the new one, but has never heard of its address. | Nodes give their address when they ask each other, and a leader that is not ready yet keeps asking. |

Not counting a new seat until every voter knows of it would have needed no change to Ratis. But then a dead voter would keep every other from being replaced.

**Tests.** `SeatChangesTest`, on real Ratis: a missed change, and a change that is held half way with its joint entry at different voters when the leader is lost.
`SnapshotNoticeTest.aCopyNeedNotIncludeTheLeadersFirstEntry`. `growth/test_seats.py` has a missed drain on real processes.

**An independent attempt** rebooted every node half way through a drain, and through the growth from one seat to three, so that no disk was proven. A leader was elected each time.

**Cost.** More of Ratis's private members are reached by reflection; `raft/workarounds/package-info.java` says what to recheck at an upgrade. `Describe` has one more field. No stored format changes.
