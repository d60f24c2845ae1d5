# B45: a recovery went ahead without a voter that it did not know of

**How it showed.** One node was down while a spare took over a seat, and an ingest was acknowledged. Then a site was lost, and the first node came back while the spare was paused.
`recover` asked only for the voters that this node remembered, and kept the version before the ingest. The spare had it, and would have made a majority.

**Found by** an independent tester of the operator's tools.

**Cause.** The voters were taken from the most advanced log that answered. Its seats are sure to be the latest only if the nodes that answer meet every quorum, and in a recovery they do not.

**Fix.** Every node that is known must answer or be named as lost, with a seat or without. That is more than the contract asks, which speaks of voters, but nobody can tell which nodes those are.
A node of which neither the survivors nor their configurations have heard cannot be waited for. So the first step of [the procedure](../../docs/operations/recovery.md#recovering-the-catalog) stays: start every node that you can.

**Test.** `RecoveryTest.aSilentNodeIsWaitedForThoughNoSurvivorKnowsOfItsSeat`.

**Cost.** The operator must name lost nodes that had no seat, too.
