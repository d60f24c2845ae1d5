# A late duplicate undid a change of seats

**Found by** an independent check, by reading Ratis 3.3.1.

**How it showed.** A real voter acknowledged a change of seats, and was then sent two earlier entries again. It went back to the former seats, with which it would elect, and vouch for quorum reads. A stale read needs that on a majority, and was not brought about.

**Cause.** Ratis forgets all configurations from an append's first entry on, whether or not anything is truncated.

**Fix.** `RepeatedAppends` limits that to the append's own entries if the log has its last one. Refusing such an append would stall a leader that resends in earnest, and putting the seats back afterwards would leave a moment with the wrong ones.

**Test.** `SeatsInTheLogTest.aLateDuplicateDoesNotUndoAChangeOfSeats`.
