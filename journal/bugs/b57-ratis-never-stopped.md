# B57: a voter never voted again if its disk filled just as Ratis was stopping

**How it showed.** `test_disks_that_fill_while_ratis_starts_again_cost_no_seat` failed once in a full run. One of the three voters that were left
did not vote although its disk had room again, so the catalog did not answer. It had logged a failed entry just after it began to stop Ratis. Nothing was lost.

**Found by** that test. The cause is inferred from that log and from Ratis's code, since no threads were dumped.

**Cause.** Stopping waits until the thread that applies entries has applied all that is committed. If an entry fails meanwhile, that thread asks Ratis to stop, which it is
already doing, and then spins for ever without applying any more. The thread that was stopping Ratis is the one that would have started it again.

**Fix.** Whoever closes Ratis has `FailedApplier` watch that thread, and end it if it has failed while it is waited for.

The first fix acted where an entry fails. An independent reading found that too shallow: a failure in Ratis's own part of the thread, such as an error of reading the log, still hung it.
And the thread could write a last checkpoint after Ratis had stopped. Now a thread that has failed writes none.

**Tests.** `EndedThreadsTest.ratisStopsThoughAnEntryFailsMeanwhile` and `ratisStopsThoughItsOwnPartOfApplyingFailsMeanwhile`.

**Cost.** None.
