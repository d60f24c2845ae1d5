# A small job's snapshot by a quorum read

It is the default from catalog format 9, for the Java client's `run` and for the description of one dataset. Section 6 lists what a check should attack.

A job is confirmed by an entry of the log. That takes the leader's tick, a commit across sites and the news back, and it stops while there is no leader.
A prototype on 3 x 6 nodes, 40 to 120 ms apart, gave a p50 of 173 ms for that, 49 for the messages of a quorum read, and 14 with no wait, as with a lease.
A lease is ruled out, since promise 3 lets no answer depend on a clock.

The first argument for a quorum read had 23 numbered claims (`git show bec10f42:journal/decisions/quorum-reads.md`). An independent check read them against the
code. Section 1 has its verdicts, and the rest describes what was then built. That check's author wrote the first code (`d987f6e7`). A second reader upheld the mended argument, and changed what section 2 lists.

## 1. The verdicts

| claim | verdict | why |
|---|---|---|
| Q1. A committed entry is in some answering log. | Upheld | Ratis has an entry in its log before it acknowledges it, and the snapshot notice truncates only entries that differ from the leader's. Its log cannot be read atomically, so a voter that meets a hole refuses. |
| Q2, Q3. The last entry that matters covers it, and a settled answer means that it is applied. | Upheld | A learner's head has the term, and it is sent a new leader's first entry. An equal term must not settle: the model catches that. |
| Q4, Q6. Nothing acknowledged is missed, and snapshots do not go back. | Upheld | Given the mended Q8. |
| Q5. One view. | Upheld in effect | The planner takes no single view: it reads the version, and then the datasets. `checkExistedAt` refuses a mixture, and the job is then written. |
| Q7. No leader is needed unless a change is in flight. | Upheld, and narrower than it sounds | Leases of ingests, reports of disks and compactions count as changes too. |
| **Q8. A node with old seats learns of the next ones.** | **Refuted** | A replica never sees a joint configuration: `settledSeats` gives it no seats for one. A reader that has applied it still counts a majority of the old seats. Those have nothing later, since a leader stops sending to retiring voters, so the read settles, and misses all that the new seats commit. The model shows it. |
| Q9. Before a change is committed, the old seats suffice. | Upheld | Also when a retiring voter reverses a change (`JointElections`), which needs the same two majorities. |
| **Q10. A retired voter may answer from its replica.** | **Refuted** | It is never sent its retirement, so its replica need not have it. Only a running voter answers. |
| Q11. An unproven disk does not answer. | Upheld | A log that is as up to date as the floor has the floor's committed entries, by log matching and leader completeness. A read assumes no more than an election does: that every majority of proven voters has every committed entry. |
| Q12. A delayed answer is harmless. | Upheld | A reply belongs to its call, so no nonce is needed. It must name its seat, since a new disk may have an old one's address. |
| **Q13. A reader whose history differs takes no job.** | **Refuted** | It takes none only because its write brings an entry with the leader's history. A read applies nothing. A node that ran on while all voters were restored is ahead of them, so every answer would settle. |
| Q14. Lineages are never mixed. | Upheld | If the lineage is compared again after the answer is made, and after the wait. |
| Q15, Q16. Revocations. | Upheld | `OpenReads` knows of the call before admission. |
| Q17. A late record may be refused. | Upheld | It is also refused after a drop, and when the voters' disks fill. |
| Q18. A missing piece is never taken for an empty one. | Upheld | The gap that it names does not exist: `BatchSearches.checkNotCollected` runs after each search. |
| Q19. An unpinned job is right, or fails. | Upheld | The slack that it proposes was not built. A drop can be undone for 7 days unless it purges, so the cells nearly always stay. |
| Q20. One id can get two snapshots. | Upheld | Both clients forget the submission at the layout, so after a lost record they would have failed with "unknown job". |
| Q21. The log may keep the other one. | Upheld | The client then draws a new id (section 2). |
| Q22. A request by id may come before the record. | Upheld | No id is shown before its record is in the log. |
| **Q23. Voters can keep the record that a round carries.** | The claim is upheld, and **its preferred option refuted** | The snapshot is known only after the round. A voter that proposed the guess could bind the id to a stale snapshot, and one that proposed none could give it a second answer. It takes a second round, and then a second log. |

One more was missing. `Catalog.sync` cannot simply become a quorum read, since `JobPlanner.recordOf` uses it to find the record of a job.

## 2. The decisions

**Q23: an id is shown only once it is recorded.** No protocol without a write to a quorum keeps "a confirmed job can be fetched for a day", and if the last frame waits for the write, nothing is gained.
So the layout's frame says `is_unrecorded`, and the client keeps the submission, pinned to that snapshot (`RunSubmission`). It resumes with it, and `JobReport.job()` submits it again, which costs one call if the record has arrived.
The first code had a switch, `TRIXEL_RECORD_LATER`, and an exception to promise 2. Both are gone.

**Who gains is therefore narrow.** `trixel run` prints the id, and a Python result has it as a plain attribute. A read and then a write would be slower for them than the write alone, so they are written first (`runForId`).
Python should gain in the description that fixes its snapshot, which was a second write; that was not timed. The benchmarks use the Java client, and name jobs by `nameInLogs`, so **their figures are not the command's or Python's.**
To give those the rest, the id must leave the result, or the voters must keep records outside the log.

What the second reading changed:

| found | now |
|---|---|
| Only a first try could read, and a node asked only its site's first voter. A client of the lost leader, or any node whose relay it was, waited for the election after all. | Every try may read, and a node asks the next voter after a failure or 0.2 s. |
| Then a lost try may bind the id to an older snapshot than the client got. | The pinned submission is refused, and the client goes on under a new id. The lost try stays in the log as a job of its own. |
| `trixel jobs` showed a running job before its record, and `cancel` would not have known it. | It is listed once the listing node has the record. |
| With versions kept for seconds, an unpinned job could lose its snapshot, where a written one could not. | A job reads only at the newest version, and if versions are kept for longer than a record may wait (5 minutes). |
| A resumed job always carried its submission, so estimates could refuse a large job half way. | Only a job that was answered as unrecorded does. |

A drop between the read and the record refuses the record. The job then gives its right answer or a clear error, and `job()` fails. Written first, it would have been refused by the same drop.

**Q7: wait.** A read whose quorum holds a change of unknown fate gives up after 0.4 s, and the job waits for an election as before. Tails for each dataset would free most jobs,
but drops, rights and seats would have to count for every dataset, and a mistake there is a stale answer.

## 3. The protocol

1. A job's node asks one voter of its site (`QuorumReads`), which joins it to a round that has not been sent. Rounds are 20 ms apart at least, so that voter makes at most 700 calls a second.
2. The round (`QuorumRounds`) sends every voter the seats that its replica has. A voter answers only if its disk is proven, and **the latest configuration in its log is just those seats, and not joint**.
3. It gives the term and index of its last entry that is not a job's record, committed or not (`LogTails`). It adds its last index, and its history at its last applied change.
4. An answer is *settled* once the replica has applied that index or a later term, and has the same history. The round needs a majority of those, one of which must reach as far as the replica did at the start.
5. The job's node waits until it has applied that voter's last change. It checks the job anew, takes the newest version, and hands the record to `JobWriteBatcher`.
6. On any failure or refusal, or after half a second, the job is written as before. That timer chooses between two safe paths.

**Why step 2 is enough.** Let a majority of the seats `A` answer. Suppose that a change away from `A` was committed before the round, and take the last such.
Its joint entry is on a majority of `A`, so some answering voter has it, and has a later configuration `A` too. That is written only once a joint entry towards `A` is committed, on a majority of `A`,
and with all before it. Nothing has led away since. So in either case every committed entry is on a majority of `A`, and Q1 to Q4 apply. The reader need not look at the seats again.

## 4. What tests it

| test | planted bugs that it catches |
|---|---|
| `QuorumModelTest`: 3,000 histories of a model of Raft with five nodes | A voter reports only what is committed; an unproven disk answers; a voter answers for any seats; or half way through a change, which is the first argument's flaw; an equal term settles. They are part of the test. |
| `QuorumReadsTest`, `SeatChangesTest.noQuorumReadSucceedsHalfWay`: real voters | None was planted. |
| Every schedule of the simulation: no read misses a version, and an id that is shown has its record, at the snapshot that was read | An id is shown without a second submission. |
| The simulation's `LateRecords`, which runs the real rounds over logs that are always whole | A job joins a round that was already sent: one of three scripted schedules. A client resumes without its snapshot: a wrong answer in both that were tried. |

The simulation also showed that a result with stripes needs its record, and so a leader. Such a job is now written first.

Not tested: the guard against another history (Q13) on real restored voters, a recovery during reads, and a frozen relay. The simulation has no relays and no Raft.

## 5. Measured

Three sites of two one-processor nodes, 40, 80 and 120 ms apart, on a machine with a load of 35 to 45 on 32 cores. At each site, this release's Java client and that of 0.3.0, whose jobs are written first,
ran 13 tiny jobs a second each, at the same time and on the same young nodes. Every answer was compared, and none failed. A round is 120 jobs.

| p50; p99, ms | written first | by a quorum read |
|---|---|---|
| At the leader's site, three rounds | 190 to 193; 310 to 359 | 100 to 104; 175 to 206 |
| At the site 40 ms from it | 243 to 291; 392 to 420 | 87 to 98; 155 to 201 |
| At the far site | 287 to 309; 441 to 490 | 134; 206 to 284 |
| The leader is killed, one round: at its site | 374; 3,222 | 124; 998 |
| Then, at the other two | 320; 3,183 and 440; 3,141 | 141; 434 and 150; 457 |

The 998 is of a client whose own node was killed, and was not traced. No ingest was in flight: one at the leader's death makes jobs wait for the election (Q7).

One run each of `bench tail --nodes-per-site 2 --round-trip-ms 40,80,120 --phases light,leaderless`, with about 30 jobs a phase and a load of 40 to 70, gave a p50 and p99 of 0.13 and 0.87 s before and 0.17 and 1.44 after in `light`,
and 0.30 and 2.84 before and 0.20 and 0.68 after in `leaderless`. That is too few and too noisy to show the first row's gain, or to rule out a loss.
What the rounds cost a relay with 15 voters, up to 700 calls a second, has not been measured. Nor has the second check of the job's text.

### The first code

Three sites of one node, 40, 80 and 120 ms apart, on a busy machine, took 20 tiny jobs a second for 8 s. The two ways took turns on the same young nodes. No job failed, and their values were not compared.

| p50; p99, ms | written first | by a quorum read |
|---|---|---|
| Three rounds | 256; 395, 263; 676, 217; 374 | 136; 722, 99; 162, 76; 136 |
| Beside 5 commits a second, one round | 205; 359 | 82; 169 |
| The leader is killed, one run each | 326; 8,176 | 143; 210 |

The last row killed another node in each run, and the written one came just after a restart, so it overstates the gain: earlier runs had about 2 s there. Fifteen voters, and a relay for a large site, have not been timed.

## 6. What a check should attack

1. `Catalog.syncByQuorum` returns true only if the replica has every entry but `Confirm` that was committed before the call: through changes of seats, restored and empty disks, recoveries and a relay that lags. Descriptions and restricted deliveries rely on it too.
2. A `Confirm` entry changes nothing that decides a new job's answer or rights. It moves the log's clock, and forgets old jobs.
3. The id from `JobReport.job()`, or in a listing, has a record. The former's is of the text and snapshot that the client read.
4. One download never mixes two snapshots, though one id may be worked on at two. No node keys anything but byte counts by an id alone.
5. An unpinned job is right or fails clearly, beside a drop that purges, a compaction, or a retention that is shortened just then.
6. A cancellation is never escaped by a second id.
7. Below format 9 no node is asked for a tail, and a client that does not set `may_record_later` is answered only after its record.
8. A node that reaches no majority begins no job. Its late records hold 8 threads and 256 places at most, after which jobs are written first.

**Open:** `revocationsCancellationsAndTagsHoldUnderFaults` fails with this change. No schedule breaks a promise, but none of the 24 reaches "job behind the horizon" any more. That event is left to chance, and the schedules have
shifted. `Accounts` should end with a job at a tag that the horizon has passed. Its seeds and its check were left as they are.
