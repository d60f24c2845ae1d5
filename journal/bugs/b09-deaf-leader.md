# B9. A busy leader that could send but not hear went on leading

**How it showed.** The leader's site was made deaf while its clients kept writing. Its heartbeats still arrived, so nobody else stood, and the other sites stood still for up to 25 s.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Ratis looks whether it still hears a majority only when its queue of events has been empty for 2 s, and never while a new voter catches up. Each write that the leader syncs is an event.
So a write every second or two kept it leading, until its queue of proposals was full.

**Fix.** `MembershipManager` looks too, twice a second, and has the leader step down once it has heard no majority for 3 s. That time is stretched on a starved machine, like Ratis's own.

**Test.** `DeafVotersTest.aLeaderThatHearsNoMajorityStepsDownAlthoughWritesKeepComing`. Without the fix the leader was still leading after 90 s.

**Cost.** A busy leader whose voters' answers are all more than 3 s late now causes an election, as an idle one did after 2 s.
