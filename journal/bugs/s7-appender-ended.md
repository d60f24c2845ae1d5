# S7: a log appender ended, and its leader then ignored that voter's term

**How it showed.** As a partition healed, an `IllegalStateException` ("Previous = (t:3, i:3269) but firstIndex = 3276") ended the thread with which the leader serves one voter. The catalog went on.

**Found by** the independent search for bugs at `1cf62f64`. The harm was found by reading Ratis.

**Cause.** To build an append, Ratis reads the voter's next index twice: for the previous entry, and for the first. A late reply of success raises that index without the appender's lock,
and such replies come as a partition heals. The two then disagree, and Ratis's own check throws before anything is sent. This is from its source; we have not reproduced the race.

Ratis starts another appender, but takes the voter for a newcomer for as long as it leads. Its entries still count towards a majority. Three things can follow:

1. It is told to install a snapshot. It [declines](../decisions/ratis-log.md).
2. It is dropped if a change of seats fails. `VoterAssignment` then transfers the leadership.
3. The leader ignores its term. If that is higher, as after an election that it began while cut off, it refuses the leader for ever and cannot depose it. The leader takes the refusals for
   signs of life, so it stays even when it needs that voter, and commits nothing. Nothing mended this. No data is at risk.

**Fix.** Twice a second, `RestartedAppenders` marks every such voter as caught up, as all are for a leader that has just been elected. The race is still in Ratis, and may still be logged.

**Test.** `EndedThreadsTest.aLeaderHeedsTheTermOfAVoterWhoseAppenderHasFailed` ends a real leader's appender by an injected error. Without the fix the voter had not followed a leader after 90 s.

An independent tester found that no test reached the transfer of case 2 any more, since the voter is now reinstated first. `DeadVotersTest.aVoterIsReplacedAlthoughItsLeaderHasDroppedIt` does.

**Cost.** More of Ratis's private members are used. Speed was not measured.
