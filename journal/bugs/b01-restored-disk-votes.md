# B1: a restored disk voted, and an acknowledged ingest was lost

**How it showed.** On 3 x 1, B's disk was backed up, an ingest was acknowledged by A and B, and B was restored. With A down, B and C elected a
leader and gave the ingest's version to another. One snapshot then read differently from node to node. An independent check lost ingests in the same way on 3 x 5.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A voter trusted its disk once half the voters had answered and none remembered more of it. But those may be behind, or restored too.
And a replica skipped any entry whose index it had passed, so the two histories were never noticed.

## The fix

Raft is safe if no voter forgets a vote or an entry on which another has relied. A disk now has one of three standings when Ratis is to start (`DiskTrust`).

| standing | when | what it does |
|---|---|---|
| proven | It has all that its mark says. | Votes at once, as before. |
| lost | It has less than its mark says. | Never votes again. Once the others have a leader, it gets a new incarnation and a new seat. |
| unproven | There is no mark. | Surveys the voters, and then votes above a floor. |

**The mark** (`DiskMark`, `PromiseRecorder`) holds the term, the vote and the last entry. Each goes into it after it is on the disk, and before a reply,
a commit index or an applied entry can disclose it. So a crash leaves the disk at or past its mark, and a backup that lacks any promise is short of it. Contents are compared, so inodes and times play no part.

The mark is in `/dev/shm`. We first meant to put it beside `node.yaml`. But a machine that is restored as a whole brings that mark back too, and the two
then agree. Nothing that such a machine has tells it from one that was only rebooted, so a mark that survives a reboot can prove nothing. One in memory is in no backup, and needs no sync.

**The survey** (`VoterSurvey`). Of n seats, q are a quorum, and at most n - q disks are lost or old at once. An entry that was committed was on q disks. An unproven voter goes on when either holds:

1. More than n - q proven disks answer. One of them is among those q, and has forgotten nothing.
2. Every seat answers. The q cannot all be old, so one of them still has the entry.

Either way, the longest log among the answers has every committed entry, and the newest term is at least that of any elected leader. Otherwise the silent seats
and the disks that may be old could be a whole quorum, and the voter waits. The seats are those of the longest log, both sets if it ends in a joint configuration: a quorum of those
agreed to any later change, so a longer log would have shown. A leader that any answer names must answer too, since it may be counting an acknowledgement of an entry that is not committed yet.

**The floor** (`VoteFloor`). The voter then behaves as if it had that term and that log. It votes no more in that term, follows no earlier leader, and until its own log is as
long it neither stands nor votes for a shorter one. So it refuses whatever it would have refused had it forgotten nothing. At the floor it is proven, and keeps a mark again. It keeps its seat throughout.

**Answers.** A job's snapshot, and a node's readiness, each need an entry that was committed after they were asked for. So a node that cannot vote does not answer from its old state either.

**The second defence** (`HistoryChain`). A hash is chained through the entries. It is checked against each entry that is skipped, each that a peer sends, the leader's own
stamp on each proposal, and, before the state is replaced by a copy, against the source's hash for the replica's version. A replica that differs takes nothing more, and its node stops and says so. Its disk is left as it is.

## What it does not cover

- A virtual machine that is resumed from a snapshot of its memory has its old mark and its old process. Only the second defence is left. The same goes for a disk that is taken to another machine, and whose old copy is then started on the first before that has rebooted.
- A leader or a candidate that is frozen across a voter's restore. [A later page](b01a-frozen-leader.md) has the fixes for those.
- [B2](b02-restored-first-node.md) has the case in which no node that the restored one has ever heard of is left.

## Tests

`RestoredDisksTest`, `VoterSurveyTest`, `HistoryChainTest` and `faults/test_restored_disks.py`.

## An independent attempt

It found three holes here, and [a fork](b02-restored-first-node.md#an-independent-attempt). All are mended, each with a test that failed before.

- **A reboot of every machine while three seats became nine stopped the catalog for good,** with all nodes up. A survey needs every answer at once, but asked only the replica's voters and five others.
  It now also asks whoever it has waited for (`SeatChangesTest.allMachinesRebootWhileThreeSeatsBecomeNine`).
- **A `kill -9` during a truncation could make a sound disk count as rolled back.** Ratis applies replacing entries before it has written them, and they went into the mark then
  (`RacingAppendsTest.aKillBeforeReplacedEntriesAreWrittenDoesNotLookLikeARollback`).
- **A proven disk whose log had taken its own seat away counted as a witness, while that log was ignored.** So the floor could be too low. The seats of such a log must now answer too
  (`VoterSurveyTest.aLongerLogWithoutASeatStillShowsWhoHasThem`; shown on the survey alone).

## What it cost

- **Availability.** The restart of a process costs nothing new. A machine that has rebooted votes only once 8 proven voters of 15 answer (2 of 3), or all the seats do. So a reboot while a site and two nodes are
  lost stops the catalog, and so does a loss of power everywhere after which one voter stays down, until that voter is back or an operator runs `recover`. If too few proven voters answer, the start takes 6 s longer.
  Where `/dev/shm` is new at each start, as in most containers, every restart counts as a reboot.
- A majority that is restored from backups no longer carries on by itself. It needs `recover`. A federation of one node can still be restored.
- **Speed.** One small write to memory for each sync of the log, and one more reading of the log at each start. We measured them only together with the other fixes from 1cf62f64 to 3a8f7891, by
  three runs each, in turn, of `./trixel bench mix --days 2 --swath-days 1 --warm-up 15s --duration 30s` on 32 cores. Large jobs an hour: 97 to 128 thousand before, and 90 to 115 after.
  Small jobs, p50: 0.22 to 0.26 s, and 0.21 to 0.27 s; p99: 0.64 to 0.72 s, and 0.53 to 0.96 s. The ranges overlap, so a cost of a tenth would not have shown.
- **Format and protocol.** The catalog's format is 6, and the state keeps about 20 bytes more for each version. `Describe` and `Follow` have new fields.
- The new interceptors made Ratis's stack traces too long for a failed call's trailers, so those are no longer sent (`ShortErrors`).
