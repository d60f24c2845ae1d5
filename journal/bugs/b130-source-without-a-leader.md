# B130: a node could not write while its source knew no leader, and the catalog was busy

**How it showed.** In the case of [B122](b122-learner-lost-its-leader.md), a node without a seat at the same site went on following the voter that had lagged and lost its leader. Its writes waited until it got a seat itself, or timed out.
It was shown with nodes in one JVM only. Drains under load, with separate processes, did not show it: a sound voter that loses its seat pauses for 2 s, and its followers leave it then.

**Found by** an independent tester of the fix of B122.

**Cause.** `LogLearner` kept a source at its site for as long as that had news. But a source passes on only the leader that its own Ratis names, so `CommandWriter` had none.

**Fix.** A source that has named no leader for 2 s is left, and the learner chooses again. It prefers one that knows a leader, and takes the same one again if there is no better.

**Test.** `StuckLogTest.aNodeThatFollowsItStillWritesOnceItHearsNoLeader`, whose write timed out before.

**Cost.** A node that catches up while there is no leader asks its peers again every 2 s, and waits for their answers.
