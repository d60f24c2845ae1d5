# B1: a frozen leader could count a forgotten acknowledgement

**How it showed.** Of five voters, the leader sends an entry to one, and is frozen with its acknowledgement. That voter's machine is restored. The other three have forgotten their leader, and lack the entry, so its floor lacks it too.
The leader goes on, gets one more acknowledgement, and commits. The restored voter and the two others can then elect a leader without that entry. It was shown on the survey alone, and not on running nodes.

**Found by** its author, by reading.

**Cause.** [The survey](b01-restored-disk-votes.md) finds every entry that is committed, and waited for a leader only if an answer named one. A silent seat may lead all the same.

**Fix.** While any seat is silent, the survey also needs an answer from a leader of the newest term. If that is the old leader, its log has all that the voter can have acknowledged. If it is a later one, a quorum has elected it
without this voter, and takes no more from the old. Four seats or fewer are exempt: with three, all answer anyway, and with four, two quorums share a second voter. No clock is used.

**Tests.** `VoterSurveyTest.aSilentSeatIsWaitedForUntilALeaderOfTheNewestTermAnswers`. `aRebootedVoterNeedsEightProvenOnesOfFifteen` now has a leader among the eight.

**Cost.** With an odd number of seats, the witnesses are a quorum, so the voter only waits for their election. With an even number from six, half the seats and a rebooted voter no longer elect a leader, and need one more, or `recover`.

## A frozen candidate

**How it showed.** By reading, and then with a scripted voter. A candidate has one voter's vote, and is frozen. That voter is restored, and its survey finds no trace of the term. The candidate goes on, one of its requests
arrives late, and it is elected. The restored voter may vote again in that term, or help the old leader to commit an entry that the new one lacks.

**Cause.** The survey finds whatever a quorum has on its disks. But these votes were never on a quorum of disks at one time.

**Fix** (`ConfirmedVotes`). Once a majority has voted, the candidate asks exactly those voters again, and counts only the second answers. A voter gives one only for a vote that it still has. So between the rounds the whole
majority had the term on its disks. A voter that forgets before its second answer is not counted. One that forgets after it surveys after that moment, and finds the term as it finds a committed entry. No clock is used.

We also weighed a floor of one term more. A candidate can get several terms ahead, since a pre-vote changes no voter's term, and each reboot would have deposed the leader.

**Tests.** `ConfirmedVotesTest`, one for each side. The whole sequence was not brought about on running nodes.

**Cost.** An election takes one more round trip. If a voter of the majority fails between the rounds, the election is repeated.
Both rounds must fit in the election timeout of 1 to 2 s, so the longest round trip that works is shorter than it was.

**An independent tester** froze or killed the leader's site and two more nodes of 3 x 5, over links of 120 ms, 49 times. A write succeeded after 2.2 to 6.5 s, and after 2.2 to 4.0 s when twelve leaders were frozen while nodes were replaced.
In one run each on a busy machine, 3 x 1 came up in 15 s at 300 ms. At 600 ms it took 42 s, and 29 s without the second round. At 900 ms it was not up after 70 s, and took 47 s without.
