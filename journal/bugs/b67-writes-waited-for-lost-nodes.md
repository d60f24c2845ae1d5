# B67: after a recovery, every write waited for the lost nodes

**How it showed.** While the catalog was [short of seats](b44-too-few-seats-after-a-recovery.md), each write pinged all nodes once or twice, and waited for every ping. One to a node that hangs takes 3 s.

**Found by** reading.

**Cause.** `Witnesses` made no use of the failure detector.

**Fix.** It first asks the nodes that are not suspect, and all of them only if those are too few.

**Tests.** `WitnessesTest`.

**Cost.** A further round of pings where too few nodes answer.
