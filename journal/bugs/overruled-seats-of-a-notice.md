# Overruled seats of a notice stopped a voter from starting

**Found by** an independent check, by reading Ratis 3.3.1.

**How it showed.** A real voter got seats with a leader's notice, and then other seats at the same index of its log. Its next start failed.

**Cause.** Ratis stores the seats of a notice as if they had been applied.

**Fix.** `VoterStates.removeOverruledSeats` deletes that file at a start if the log has something else at its index. The log then has the seats of the leader that overruled them. While the log ends before that index, the stored seats stay until the next append.

**Test.** `SeatsInTheLogTest.seatsThatCameWithANoticeAndWereOverruledDoNotReturnAtAStart`.
