# B96: a restored machine that led alone stopped the nodes with the true history

**How it showed.** A federation grew from one node to three. The first machine was restored whole, and [led alone](b02-restored-first-node.md) while the others were down, until its log was longer than theirs.
When they started, both stopped with "another history", and asked for their folders to be moved away. That would have discarded an acknowledged ingest. The restored machine went on.
With a shorter log it was the restored machine that stopped.

**Found by** an independent tester.

**Cause.** A node without a leader follows any peer that names one, and takes any contradiction for a fault of its own disk.

**Not fixed.** The error now says to keep the folder if another machine was restored. With that one stopped, the two started again, and had the ingest.

**A fix to try.** `Follow` could say that the asker's replica has it as a member. A callee that is ahead and has never had that member would refuse, as it does if it lacks a removal. The sound nodes would then elect a leader, whose call stops the other.

**Test.** The expected failure `RestoredDisksTest.aMemberWithoutALeaderShouldNotBeStoppedByARestoredMachine`.
