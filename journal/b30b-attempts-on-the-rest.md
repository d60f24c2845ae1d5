# B30: three attempts on what is left, which failed

[Four parts of B30](b30a-false-catalog-spread.md) are open. A fix was coded for three of them, and none was kept. Each part has an expected failure, which the README names.

## The misled node itself

**Tried: a second node's word.** A node that knows of more than two took no bootstrap while only one peer answered (`CatalogBootstrap.joinOrBootstrap`).
The wiped node of `RemovedNodeTest` then took nothing from the liar. But two of the 34 tests of founding, lost disks and recovery failed:

- `BootstrapTest.aFirstVoterThatNeverGotAnEntryHelpsToElect`: one of three nodes stopped just after the founding, and the other two never became ready.
- `RecoveryTest.aNewNodeAtTheAddressOfALostOneDoesNotAnswerForIt`: a new node never found the only survivor.

**No rule can do better.** Take a node N with an empty or old disk, and a node X that it takes for a member. In one run X is a member, and N's other peers are lost or have been removed.
In another X was removed, and N is cut off from the others. X's key can send in the second run all that X sent in the first, so N does the same in both, and in the first it must go on.

To ask for most of the nodes that N knows would survive the loss of a site and two nodes, since eight of fifteen remain, but only while N's list is current. After growth and removals, a few of those may be all that is left,
and after a `recover`, one. It would also fail where most of them missed the removal together. Signed entries would not help either: X can serve the true log up to its removal, which gives old answers.

## Lies through the Raft port

**Tried: recording the sender.** `CallerGuard` noted, with the [sources of a copy](b30a-false-catalog-spread.md#a-copy-that-imitates-the-true-state), any caller that appended its own removal. No node fetched from a peer with such a note of a removed node.
It was tested with real appends, by the removed node's key, to one of three voters that had missed the removal. Then one of the others was started, which had it.

| the liar appends, as the leader of term 1000 | without the record | with it |
|---|---|---|
| the true log with its removal, and 100 more entries, all committed | the other voter takes them | the misled voter stops, and says why |
| 100 entries, not committed | the misled voter is elected, and the other's log stands still for the 20 s of the trial | the same |
| empty entries of the true terms up to past the true log's end, and 100 more, not committed | the misled voter is elected; the other applies the 100, and then stops as forked | the same |

**Why it failed.** The liar needs no removal in its log. Raft compares logs by term and index alone, so the misled voter seems the most advanced, and wins a true election. It then sends the entries in its own name, as a member.
The one case that the record closes is thus no gain. It would also stop sound voters, should a leader that is losing its seat ever pass on its own removal.

**Not shown to be impossible.** The misled voter must take the entries, by the argument above, but it need not pass them on. It could keep the name of whoever last fed its log, and hear each voter's removals before it counts
that one's vote or sends it entries. If that name is among them, it would abstain until another leader had fed it. This changes every election, and was not built.

## Two nodes that accuse each other

**Tried: believing the majority.** `RemovalReports` dropped the word of a node that at least two, and most, of the other known members accused. That outvotes a lone liar wherever two members answer.

**Why it failed.** Two removed keys then outvoted a member, and were believed (`RemovalReportsTest.twoRemovedNodesDoNotOutvoteAMember`). Today that node waits, so the change traded a wait for a wrong answer.
Any threshold does, since the answers are the same whichever side has left, and machines are often retired together. With one on each side there is nothing to count.
Only a removal that the authority has signed would tell them apart, and `member remove` would then need the authority's key.

## Clients' tokens

No fix is possible with what the contract gives a client: `TRIXEL_URL` and `TRIXEL_TOKEN`. A removal changes neither, nor the removed node's certificate. A client that lists that node, and reaches no other, sees
just what it saw the day before, when it had to be served, since dead nodes are skipped. So it believes that node's answers.
A proof bound to the connection, in place of the token, would keep the token from it, but not its answers from the client. That changes every client's calls, and was not built.
