# B1: a frozen leader could count a forgotten acknowledgement

**How it showed.** Of five voters, the leader sends an entry to one, and is frozen with its acknowledgement. That voter's machine is restored. The other three have forgotten their leader, and lack the entry, so its floor lacks it too.
The leader goes on, gets one more acknowledgement, and commits. The restored voter and the two others can then elect a leader without that entry. It was shown on the survey alone, and not on running nodes.

**Found by** its author, by reading.

**Cause.** [The survey](b01-restored-disk-votes.md) finds every entry that is committed, and waited for a leader only if an answer named one. A silent seat may lead all the same.

**Fix.** While any seat is silent, the survey also needs an answer from a leader of the newest term. If that is the old leader, its log has all that the voter can have acknowledged. If it is a later one, a quorum has elected it
without this voter, and takes no more from the old. Four seats or fewer are exempt: with three, all answer anyway, and with four, two quorums share a second voter. No clock is used.

**What remains.** A candidate could count a forgotten vote in a term of which no answer knows. It must be frozen across the restore, one of its requests must reach another voter only after the survey, and it must read that reply
before it notices that its election has timed out. Then the restored voter must vote again in that very term. To rule that out, every reply would have to name the restarts that its sender knows of, which Ratis's cannot.

**Tests.** `VoterSurveyTest.aSilentSeatIsWaitedForUntilALeaderOfTheNewestTermAnswers`. `aRebootedVoterNeedsEightProvenOnesOfFifteen` now has a leader among the eight.

**Cost.** With an odd number of seats, the witnesses are a quorum, so the voter only waits for their election. With an even number from six, half the seats and a rebooted voter no longer elect a leader, and need one more, or `recover`.
