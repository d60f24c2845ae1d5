# Counting copies at the acknowledgement

**The problem.** Copies were counted before a commit, and a commit can wait. Ingests were acknowledged up to 47 s after two holders had lost their disks
([B203](../bugs/b203-bulk-acknowledged-on-dead-nodes.md), [B373](../bugs/b373-waiting-ingest-acknowledged-on-dead-nodes.md)). [B43](../bugs/b43-receipts-of-dead-nodes.md) had said that no protocol can close that window. It can be cut to about a round trip.

Only the last of these options was built.

| option | verdict |
|---|---|
| Count again before each proposal. | It misses an installation, a wait for a leader, and a repeat that finds the commit done. |
| Count after the commit, and have the client ingest again. | The ingest would take effect twice, and could undo a later one. |
| Count after the commit, and wait for repair. | Repair fills only holders, and a dead one is replaced after 30 minutes. Every ingest that lost a site during its commit would fail. It is what happens before format 8. |
| Count after the commit, and have other nodes fetch the pieces. | Chosen. It needs one new kind of entry, which lists the copies as hinted before they arrive, so that they are not swept. |

**The count** asks for receipts, through the tree that pings use, and ends as soon as the copy rule is met. If it has taken over a second, the nodes that it rests on are pinged once more.

**The cost.** A single ingest whose ping and commit take under a second pays nothing. Any other write pays one more round trip. A bulk ingest or a save also reads its dataset's index of batches,
and pays the round trip for every 32,768 tiles.
