# B36: a job that waited for merge memory neither ended nor timed out

**How it showed.** Three jobs that waited for a lost tile, or one user's submissions with a mistyped radius, held all of a node's memory for merges. Another user's job of one second
then gave no answer and no error, whatever its `--timeout`. Eight jobs that all lacked a tile took turns at waiting, so the last failed several timeouts late.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Only two waits looked at the timeout: that in the coordinator's queue, and that for a tile with no holder. The client had no deadline. And a merge kept its memory until it ended.

**Fix.** A deadline in each wait would miss the next one that is added, and cannot tell a slow job from a stuck one. So the timer is in one place, and the nodes supply the evidence.

- *One timer, in the client* (`JobTimeout`). It runs through every failover, and its end cancels the job on all nodes. It allows 5 s of grace, for signs that are on their way.
- *Signs of progress* (`ProgressSigns`). Scans, summaries, merges and the coordinator tell their callers each second if the job has had a core, or waits in a line that moves.
  So a tile that takes an hour does not time out, and a hung disk does. A merge without progress says what it waits for, and that becomes the client's error.
- *Merges give their memory back* (`MergeTurn`), but only if others have waited for 2 s. One that lacks a tile leaves after a second or so, and waits for the tile with no memory, on the same clock.
  One that has stalled for 4 s (up to 32 s if it had worked as long), or needs over 2 minutes more, begins again, demoted: such merges together get half of the memory. That covers a client that does not read.
- *Demoted merges and scans of different users take turns*, each twice as long as the last, so that all that can end do end.

**Tests.** `StalledMergeTest`, `MergeTurnTest`, `JobTimeoutTest`, `PreemptionTest`, and `faults/test_timeouts.py`, which also has a slow job outlive its timeout.

**Cost.** A merge that is stopped wastes its scans, and their bytes count against the job's limits; so do the blocks of a result by trixel that it sends again. The doubling keeps the waste of a merge that advances under twice its work.
Each call of a job has one more virtual thread, and sends a frame a second. `Progress` and `FetchRequest` have a new field each, and nodes and clients must be upgraded together. Speed was not measured.

**What is left.** A job that is itself demoted, or needs over half of the memory, may have to wait for the end of an endless one's turn. That is 30 s at first, and longer after each contest. It fails with a clear error if its timeout is shorter.
An independent tester saw the same behind jobs that do end: of six joins whose tiles took over a minute, two failed with `--timeout 5s`. `StalledMergeTest` has the expected failure.
To count the other job's work as the waiter's progress would be a small change, but turns double without bound, so `--timeout` would again bound nothing. It was not made.
While a job is being planned, any work on that node's cores counts as its progress.

**A later attempt, dropped.** A demoted merge was allowed only the first turn's 4 s until its first partial. The waiter of the expected failure then got its memory in time.
But a merge whose tiles take longer has no partial by then. By reading, two such merges would stop each other for ever, while both give signs of progress. That trades a clear error for a hang.

**What was left is fixed** by [one loop for the merger](../decisions/merge-attempts.md).
