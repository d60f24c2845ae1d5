# B123: a drain was called stuck on a whole federation

**How it showed.** The node that was to take a drained voter's seat was wiped, and started at once. `member drain` exited with 3 after its minute, though all nodes were up. Once it said "0 slots and 0 seats left" of a drain that had just ended.

**Found by** the promise check: `drain-wiped-voter`, with seed 4101.

**Cause.** The leader gave up the change, since the old disk's seat was silent, and told the node so by its name. So the sound new disk declined seats for 60 s. And the client looked at its timeout before the answer that it had just got.

**Fix.** The leader names the seats that stalled, and a node declines only if its present seat is among them. The client never calls a drain stuck that has ended.

**Tests.** `DeadVotersTest.aNewcomersNewDiskIsNotBlamedForTheSilenceOfItsOldOne` and `MembersClientTest.aDrainThatEndsWithItsSeatIsNotCalledStuck`.

**Cost.** One more field between nodes. A node that gets a new disk at every try is offered the seat each time, and holds up other changes of seats for 15 s each.
