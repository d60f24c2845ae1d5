# B96: a restored machine that led alone stopped the nodes with the true history

**How it showed.** A federation grew from one node to three. The first machine was restored whole, and [led alone](b02-restored-first-node.md) while the others were down, until its log was longer than theirs.
When they started, both stopped with "another history", and asked for their folders to be moved away. That would have discarded an acknowledged ingest. The restored machine went on.
With a shorter log it was the restored machine that stopped.

**Found by** an independent tester.

**Cause.** A node without a leader follows any peer that names one, and takes any contradiction for a fault of its own disk.

**Fix.** `Follow` names the member that joined last, by the asker's replica. A callee that is ahead and has never had that member refuses, as it does if it lacks a removal (`CatalogService.checkMembers`).
So the sound nodes elect a leader, whose call stops the restored machine. No true log is refused: one that is ahead has every join that the asker has. An empty replica names an initial member, and a replica with entries that a recovery did not keep stops before it follows.

A node that was down through every join since the backup cannot tell the two apart, and may still stop. That belongs to [what is left of B2](b02-restored-first-node.md). So the error now says to keep the folder if another machine was restored.
All that it sees is a working catalog with the members that it knows and another history, which is also what it would see if its own disk were at fault. It could wait instead of stopping, but would serve nothing either way,
and would no longer tell the operator. Such voters now [wait for their operator](../decisions/resume.md), and so lead nothing (`RestoredDisksTest.aMemberThatMissedEveryJoinIsNotStoppedByRestoredMachines`).

**Test.** `RestoredDisksTest.aMemberWithoutALeaderIsNotStoppedByARestoredMachine`.

**Cost.** `Follow` has a new field. A node that joined the restored machine's own catalog is refused by the true one in the same way: it serves nothing and logs why, where it used to stop.
