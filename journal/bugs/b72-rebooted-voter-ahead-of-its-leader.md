# B72: a rebooted voter waited for a leader of a term that only it had

**How it showed.** On the survey alone. A voter stood for election in vain, and its machine rebooted. While any other seat was silent, it then neither voted nor served, although the catalog had a leader. Nothing was lost.

**Found by** reading.

**Cause.** While a seat is silent, [the survey waits for a leader of the newest term](b01a-frozen-leader.md). That was the voter's own, and the leader could not hear of it before the voter ran Ratis again.

**Fix.** The leader must have the newest term of the proven disks. These meet every quorum, so any later leader's term would be among theirs. The floor still has the newest term of all.

**Test.** `VoterSurveyTest.aRebootedVoterDoesNotWaitForALeaderOfATermThatOnlyItHas`.

**Cost.** None.
