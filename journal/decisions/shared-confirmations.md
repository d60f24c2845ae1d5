# One log entry for all the jobs of a tick

## The problem

A job's snapshot is fixed by a write to the log, since [reads can be stale](catalog.md). Writes were shared only within a node, so with many nodes each job had an
entry of its own. At 20 jobs a second that took 0.6 to 0.86 of the leader's core, and at 100 all of it. Every learner held a thread on whichever voter had answered it first,
and every node called the leader itself.

The cost is in messages. Ratis sends each of 14 voters the entry, and then another entry that records its commit, and each is answered. Every learner then fetches both.

## The options

| option | verdict |
|---|---|
| A quorum read in place of the write | Argued, not built. It costs 8 calls a job unless it is shared too, and a job would lose its day of fetching. |
| Share within each site | Argued. It writes three times as many entries as sharing at the leader. |
| A fixed tick of 200 ms | An earlier prototype: 6.4 ms a job in place of 24, but the median job took 155 ms in place of 67, on an idle federation too. |
| Send the next entry as the last commits | Argued. The notice of the commit travels free, but there are over 20 entries a second for every node to apply. |
| Hold the notice of a commit for the next entry | Argued. It halves the messages, and adds the same wait as a tick of twice the length, which does too. |
| **Merge at the leader, with one entry under way, and a tick only after an entry that had company** | Chosen. A script that runs one job after another never waits. |

The tick is six times the last commit's time, and at most 150 ms. So a federation at one site has a short one. We began with 100 ms, and lengthened it since every node pays for every entry.

**Why no snapshot is stale.** A proposal's id is drawn after its job has arrived. The leader builds the shared entry from proposals that it has received, and lists their ids in it.
A writer is done only when its own replica applies an entry with its id. So that entry is later in the log than anything acknowledged before the job arrived. Neither the leader's reply
nor a forwarding voter is believed. A renewal is never merged: the state machine ignores one in an entry that also repeats its job's confirmation.

## The other changes, and what each gains

| change | gain |
|---|---|
| Wake an appender only when it has something to send (`PacedAppender`) | Ratis woke all 14 at each answer of any voter: 2,295 wake-ups a second for about 7 entries, and 123 ms a second in those threads. With the longer tick too, they take 42 to 65 ms. The two were not timed apart. Ratis's signal can be lost, which the surplus had hidden, so it became a semaphore. |
| One thread for all of a voter's learners, which reads the log once for them (`LongPolls`) | A thread less for each learner: 66 at 1,000 nodes. The entry that records a commit waits for the next real one, which halves the calls under load. By counting; not timed alone. |
| Learners take their site's voters in rotation, and leave the leader out (`VoterChoice`) | Equal shares, also after a voter's loss (`VoterChoiceTest`). |
| Learners write through their voter (`WriteRoute`) | The leader has 14 callers at any size. A new leader would otherwise begin with 1,000 handshakes, of some 10 ms each. It costs a hop within a site. |
| The lead moves to the best site (`LeaderPlacement`) | By arithmetic, a mean wait of 80 ms in place of up to 147. On 180 machines the move took 0.3 s. |
| Surveys and proofs go through the fan-out tree | The leader makes a few calls a site, where it called every node. Planning stays on the leader, whose planners took under 1 ms a second on 18 nodes. |
| A large job is packed at gzip's lowest level | Packing had taken 350 ms of a job with 5.6 MB of regions. The gain was not timed. |

A holder of an abandoned ingest makes up to five writes. Four are barriers, which now share entries, so that was left as it is.

## Measurements

`testing/bench/leader/run 22`, on 32 cores that ran nothing else, with the commits in turn: `043677c8` before, and `efb2c5a0` after. There are 18 nodes, each pinned to a core, at sites 40, 80 and 120 ms apart.
These are all three runs of each. The host was busy during the first two. Times are of the whole process, so they include its share of the jobs, and its compilers.

| | before | after |
|---|---|---|
| 100 jobs a second: the leader's ms a job | 15.3, 14.5, 10.6 (its core is full) | **5.5, 5.5, 3.7** |
| The same, beyond what a learner takes | 10.0, 10.0, 7.7 | 3.1, 3.1, 2.1 |
| The same: p99, s | 8.97, 8.86, 1.59 | 0.32, 0.32, 0.31 |
| 20 jobs a second: the leader's ms a job | 46, 41, 30 | 14, 14, 10 |
| The same: a voter's ms a second | 164, 186, 105 | 116, 90, 79 |
| The same: a learner's | 100, 125, 68 | 79, 70, 48 |
| The same: p50, s | 0.133, 0.128, 0.105 | **0.192, 0.182, 0.179** |
| The same: p99, s | 0.28, 0.19, 0.16 | 0.31, 0.30, 0.29 |
| Idle, just after that: the leader's ms a second | 83, 78, 147 | 107, 48, 42 |
| Idle: a learner's | 14, 12, 12 | 18, 14, 14 |

The target of 3 ms a job is missed by the whole process. About 1 ms of it is the compilers, in a process that is a minute old, and a learner takes 1.6 to 2.4 ms for its own jobs and its replica.
The price is the tick: at 20 jobs a second, the median job waits 60 ms longer. An idle leader is still above 3% of a core, most of it for heartbeats.

What is left is about 17 ms for each entry in Ratis's threads. Sending the voters that no majority needs one message in place of two would save a fifth of that, and was not built.

## Tests

`SharedConfirmationsTest`, and `RatisCatalogTest.jobsOfAllNodesShareEntriesAndNoneIsStale`. The simulation's `SharedEntries` merges with the real code, and lets other writes pass a shared entry. Seeds 1 to 200 passed.

One fault test relied on every barrier having an entry at once. `RestoredDisksTest.stopDuringAWrite` must leave the leader with the longer log, and now uses writes that are not shared.
