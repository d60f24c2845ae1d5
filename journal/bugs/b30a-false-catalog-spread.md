# B30: a misled node passed on a false catalog

**How it showed.** A wiped node reached only a removed node's key, at its old address, and was told of a recovery that kept nothing. It told the others, which stopped. A false log spread too, to any peer without a leader.

**Found by** an independent tester, of [the first fix](b30-removed-node-keeps-raft.md).

**Cause.** Nodes refused a removed node's own word, but not the same word from a member.

**Fix.** The misled node cannot know, so its peers judge (`MisledPeers`):

- **A bootstrap carries the names of those who told of it** (`Hearsay`). Each node adds its teller, and keeps the list on its disk. A node ignores a peer with another bootstrap than its own, if it knows that one of the tellers has left.
- **No node takes a node's removal from that node,** as an entry or in a copy. So a false log lacks the liar's removal, and a true log that lacks it is behind. Such a peer is ignored if it claims to be ahead,
  serves no entries to a node that has the removal, and is not believed about who has left or was rolled back.
- **The misled node finds out** from any peer with a leader, by the same two signs. It stops following the liar as soon as a peer reports the removal, and calls back any leader that calls it.
  With an empty replica it forgets the false bootstrap, and joins. Otherwise it stops and asks for an empty folder, since it may have acknowledged writes.

| also considered | verdict |
|---|---|
| A signature on a recovery | It shows no more than the tellers do, and does nothing for a false log. |
| Two peers' word for a wiped node | A federation that has shrunk to two, or was recovered from one survivor, could never take it back. |
| Removed names in `node.yaml` | `member remove` does not reach the nodes' files, and a wiped machine may get an old one. |

**What remains.** A wiped node that reaches only the removed node sees what it would see if all the others had been removed instead, and there it must join. So it can be misled until it reaches another.
A liar who writes to a lagging voter's Raft port, or has a misled node lead, can put its own removal into that log, or have that voter elected. And one who
names the honest nodes as removed keeps its victim from believing them. [The attempts on those](b30b-attempts-on-the-rest.md) failed.

**Tests.** `RemovedNodeTest`, `MisledPeersTest` and `faults/test_removed_node.py`.

**Cost.** `Describe`, `Follow` and the identity file have new fields. A learner scans each entry's fields once more, and makes a call for each that a leader makes to it. Speed was not measured.
If voters that were named as lost run on, and remove the node that coordinated the recovery, it is now the recovered catalog's other nodes that stop when the two meet.

## An independent attempt

An independent tester found that this fix stopped honest federations. A `member remove` that is refused stays in the log, and no node would take that entry from the node that it names. So a federation of one could
not grow, and `recover` never ended if that node was the only survivor. Now an entry is turned away only if it does remove its source (`RecoveryTest.theOnlySurvivorServesALogInWhichItsRemovalWasRefused`).

And once the founder had been removed, a node with a corrupt `identity` waited for ever: it had no bootstrap, and its replica knew that a teller of every peer's had left. A node without a bootstrap now believes a peer
that knows of those removals too, which a misled one does not (`MisledPeersTest.aNodeThatHasLostItsIdentityBelievesAPeerThatKnowsOfTheTellersRemoval`).

A recovery also took every removal in the kept log's unapplied end for one that would succeed. That is [B69](b69-refused-removal-stops-recovery.md).

## A copy that imitates the true state

**How it showed.** In a test, the removed node sent a wiped one the state from just before its removal, with the true hash and without a dataset. The true log went on from there, and the node served its false state for good.

**Fix.** Nothing in a copy shows whether it is true, so the node keeps the name of its source on its disk (`NodeIdentity.CopySources`). It forgets that once a later write of its own has come back through the log, and the source is still a member.
If the source's removal comes first, it stops and asks for an empty folder. Whoever copies from it meanwhile inherits the name. A liar can answer the write with a false entry, but that changes the hash, and is found as any false log is.

**Tests.** `RemovedNodeTest.aNodeThatCopiedTheStateFromTheRemovedOneStopsOnceItHasTheRemoval` and `BootstrapTest.aNewNodeForgetsFromWhichMemberItCopiedTheState`.

**Cost.** One more entry after each copy, and a new field in the identity and in `Follow`. A sound node stops too, if its source is removed between its copy and its next write.
