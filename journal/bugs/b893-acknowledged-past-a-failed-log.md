# B893: a voter whose disk had filled was held to entries that its log lacked

**Found by** `test_disks_that_fill_while_ratis_starts_again_cost_no_seat`, in `faults/test_space.py`, which failed once.

**How it showed.** A voter's log failed at entry 41, as it began a segment on a full disk. At Ratis's next start the log ended at 40, while its peers remembered that it had acknowledged 47.
So it would not vote, and asked for a new seat. Two other voters of five were killed before it had one, and the catalog then had no leader.

**A wrong guess.** We first thought that Ratis acknowledged entries whose write had failed, so that a commit could rest on one disk too few. No commit rested on them, and no full disk is needed: a slow one and a kill will do.

**Cause.** A follower caps its commit index at its flush index. But whenever that commit index moves, Ratis's reply carries the uncapped value. The leader records it as what the voter's disk holds, and `LogFiles` later refuses a sound log.

**Fix.** `ReportedIndices` caps each reply at the follower's own commit index, which [never passes its disk](b915-leader-counted-a-copy-it-lacked.md). A voter of 0.3.0 can still overstate its own log until it is upgraded.

**Test.** `UnwrittenEntriesTest.aReplyReportsAsCommittedOnlyWhatIsOnTheDisk`. Before the fix, the voter reported entry 9 with 3 on its disk.
