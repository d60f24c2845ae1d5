# B63: copies were released on the word of dead nodes

**How it showed.** Two of a tile's six holders built their compacted pieces and died while a third was still building. The compaction committed all the same, and released its sources,
though too few of the new pieces were left for the copy rule. Likewise a hinted copy was released, and a slot was moved, in favour of a node that had died since it answered.

**Found by** reading, after [B43](b43-receipts-of-dead-nodes.md).

**Cause.** That of B43. Receipts and proofs are gathered from all nodes at once, and the slowest may take from 20 s (a proof) to many minutes (a compaction).

**Fix.** Whoever proposes a compaction, a handoff, a switch or a node's removal first pings the nodes whose receipts or proofs it has, and leaves out those that do not answer (`Witnesses`).
Nothing else gives up a copy for another. A widening releases only halo supplements, which can be gathered again.

A node that dies after that ping still counts, as in B43. That is no worse than its death just after the entry.

**Tests.** `CompactionAttemptTest`, `MapSwitchoverTest` (a move and a split), `MembersServiceTest` (a removal) and `HintedHandoffTest`.

**Cost.** A round of pings before each such entry. A voter with no room for its log does not answer as ready, so it counts as down here, as it does for proofs.
The hinted copies of its tiles then stay until it has room or its slots have moved. That takes space, and loses nothing.
