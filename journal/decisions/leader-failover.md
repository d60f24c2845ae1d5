# A second opinion on a silent leader

## The problem

When the leader's site died under load, the slowest jobs took 5 to 13 s. A voter that is short of processor time [stretches its election timeout](starved-catalog.md) up to three times, to between 3 and 6 s,
since it cannot tell a dead leader from its own lateness. On one-core machines at peak load, all voters are so. Then each learner asked all 15 voters who led, and shook hands with the new leader.

## The options

| option | verdict |
|---|---|
| Stretch less | It brings back the needless elections of a starved machine. |
| Elect when the leader's socket closes | It does nothing for a machine that is frozen, cut off or without power. |
| **Call the leader and three other voters, after 0.8 s of silence** (`LeaderWatch`) | Chosen. If another answers within 0.6 s and the leader does not, this voter is not the one that is late. If nobody answers, the stretched timer decides as before. |

Such a voter forgets its leader, and so grants pre-votes. The voters then stand 0.3 s apart, with the sites taking turns. That is only what Ratis's timer would do later, and a pre-vote still comes first, so safety is untouched.

A learner stays with its voter during the election, which tells it the outcome at once. Its writes go through that voter, so it needs no new socket.

## Measurements

The runs are those of [the shared entries](shared-confirmations.md#measurements). Each node shares its core with six busy loops, and the six nodes of the leader's site are killed. Jobs arrive at 20 a second through the others, for 10 s.

| s | before | after |
|---|---|---|
| p99 | 6.80, 7.18, 6.28 | **3.48, 4.76, 2.50** |
| p50 | 1.99, 1.81, 1.36 | 0.39, 0.36, 0.31 |

No job failed. The second opinion, the learners' changes and the cheaper leader were timed only together. These are tiny jobs beside busy loops, and not the mix. A killed process refuses calls at once; a frozen one takes 0.6 s more.

## The voters did not stand at first

In those runs the voters gave up their leader early, but then waited for Ratis's timers. Standing needed both no leader and a long silence, and Ratis reports a silence of zero when it knows no leader.
The test timed only the giving up. `EarlyElections` now reads the timer itself. `StarvedVotersTest.starvedVotersElectAnotherBeforeTheirTimersFire` times the election:
the quickest of five took 5.3 s before, on a busy machine, and the test now meets its limit of 2.5 s. The table above was not measured again.

Standing early at first ignored appends under way, which [could overwrite committed entries](../bugs/b915-b893-second-attempt.md). It now waits for them, as Ratis's timer does.

## What is left

- A candidate shakes hands with every voter before it can ask for a vote, since followers have no Raft sockets to each other.
- A leader that pauses for 1.4 s is now replaced even on a busy machine, as it always was on an idle one.
- After all nodes lose power, the voters' disks are unproven. They wait for every seat, and then 6 s more for a leader's call ([why](../bugs/b01-restored-disk-votes.md)). With a JVM's start and an election, that cannot take under 10 s. Nothing here shortens it.
  On 18 nodes that shared ten busy cores, the first answer came 21 s after the start, in one run. When 176 one-core machines with 7 GB each were killed and started at once, the catalog took writes only after about 80 s:
  every node dialled its whole site as well as the voters, and handshakes missed their limit of 12 s and began again. The catalog's handshakes should go first, and the voters should stand in turn in a first election too.
- `SeatChangesTest.theLeaderIsLostHalfWayThroughADrain` once timed out under load, and left no log. It passed 100 of 100 further runs on an overloaded machine, the slowest in 45 s. Reading found no cause.
