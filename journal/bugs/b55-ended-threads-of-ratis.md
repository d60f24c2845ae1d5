# B55: a voter looked alive after one of Ratis's threads had ended

**How it showed.** The disks of three voters of five filled and emptied again and again. Afterwards, with only those three up, a delete failed with `CATALOG_UNAVAILABLE`.
The last line of two of them was `LeaderElection: Failed ... No space left on device`.

**Found by** a fault test of the suite, `test_disks_that_fill_while_ratis_starts_again_cost_no_seat`, once.

**Cause.** A candidate that cannot write its vote loses its election's thread. Ratis leaves it a candidate, and says that it is alive. It still votes, but stands again only after
another has stood or led. If it has the longest log, no other can. A full disk restarts Ratis, but only if it is still full at the next check, up to half a second later.

**Fix.** `EndedThreads` looks twice a second, and the node starts Ratis again, with its log and seat, in each of these cases.

| what has ended | what followed | how it is found |
|---|---|---|
| A candidate's election | It never stood again. | The thread is gone, and elections are not paused. |
| A follower's timer; or an append has failed half way, for which the timer waits | It never stood again. | It has heard nobody for about 10 s, and has not stood. Longer on a starved machine. |
| A leader's thread that commits | It committed nothing, and its heartbeats kept it in office. | The thread is gone. |
| The writer of the log, by an `Error` or an interrupt | It synced nothing. Only a minority of such voters was noticed. | A task that was queued behind it runs. |

Ratis stops by itself if the thread that applies entries fails, and reports a failed write. Both led to a restart already. For the leader's appenders, see [S7](s7-appender-ended.md).

**Tests.** Five in `EndedThreadsTest`, one for each case. Without the fix, each got no write through in 90 s. Only the first case has been seen outside them.

**Cost.** More of Ratis's private fields are read. The check takes Ratis's lock twice a second; not measured.
