# A replaced seat that still lagged

On a fresh clone held to 8 cores, `DeadVotersTest.aReplacedVoterFollowsAndLaterVotesAgain` once found the voters unhealthy, after a
dead voter had been replaced and had come back without a seat.

## Finding it

We first took it for starvation, and ran the test eleven times on one and two cores. It never failed. But the logs showed a pattern: the
leader names the dead seat as lagging, gives the seat away, and clears the name only at its next check, half a second or more later. In
between, `votersHealthy` was false because of a seat that no longer existed, and so was `fully_replicated` in `status`.

So the test fails when it is **fast**: when 49 ingests and a node's start fit into that half second. We ran its second case again and again in
one warm JVM, with its files in memory, and printed the catalog's head at the failing line.

| | runs | unhealthy | the name was gone when the new seat was seen |
|---|---|---|---|
| Before | 193 | 60, all within 0.5 s of the swap, and all naming only the replaced seat | 14 |
| After | 141 | 0 | 141 |

The machine was busier during the second set, and none of its runs was as fast as those that had failed; the last column is the
evidence. The first failure left no log, so that it was this one is inferred from the line and the case.

## Decision

| option | verdict |
|---|---|
| Have the test wait | `status` would still be wrong for a moment, or for as long as a leader is busy. |
| Have the leader clear the name after the swap | A second entry, which can be late or lost. |
| **Drop the name in the entry that changes the seats** | Chosen. A report that enters the log after the swap is filtered too. |

`LaggingSeatsTest` has both orders. `DeadVotersTest`'s case is unchanged.
