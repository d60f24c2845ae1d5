# B43: an ingest was acknowledged on the receipts of dead nodes

**How it showed.** On 3 x 5, two machines were lost a third of the way into an ingest of a minute. It exited with 0, 44 s later, with a tenth of its pieces below the copy rule.
One promised loss then destroyed its first days.

**Found by** an independent tester of the core.

**Cause.** A receipt lapsed only when its node registered a new start. A node that stayed dead went on counting.

**Fix.** Just before the commit, the coordinator pings every node that gave a receipt, and leaves out those that do not answer, or that have not registered their present start (`Witnesses`).
If the others do not meet the copy rule, the commit is refused as stale, and the client sends the cells again, to handoff nodes this time.
Having the survivors copy the pieces on would spare the client that, but is a second path of replication.

A node that dies after that ping still counts. No protocol can close that window; it is as long as the commit takes.

**Tests.** `test_the_receipts_of_nodes_that_died_before_the_commit_do_not_count` in `faults/test_streamed_ingests.py`, and `IngestCommitterTest`.

**Cost.** An acknowledgement takes one more round trip, and about 3 s more if a node froze during the ingest. An ingest starts again if it loses a site, or two holders of a tile, on its way.
A coordinator now connects to all the nodes that store its ingests.
