# A small job's snapshot by a quorum read

**Nothing here is built, and nobody has checked it.** It is an argument from reading the code and the journal. Each claim has a number, so that an independent check can attack them one by one. Section 9 lists the weak places.

## 1. The problem

A job is confirmed by an entry of the log. That takes the leader's tick, a commit across sites and the news back, and it stops while there is no leader. In a prototype on 3 x 6 nodes, 40 to 120 ms apart:

| | p50, ms | p99, ms |
|---|---|---|
| A write, as today | 173 | 288 |
| The messages of a quorum read, as pings | 49 | 93 |
| No wait, as with a lease | 14 | 27 |

Killing the leader gave a p99 of 2.2 s. A lease is ruled out, since promise 3 lets no answer depend on a clock.

The entry does five things, and each needs a replacement: it fixes a fresh snapshot (sections 2 to 5), orders the job after changes of rights (6), pins its data (7), binds its id to one snapshot, and makes it known to every node (8).

## 2. The protocol

An entry is *inert* if applying it changes nothing that admission reads. Only confirmations and renewals of jobs, and a new leader's empty entry, are taken to be inert. Every other entry *matters*, also one of an unknown kind, and every change of seats.
The seats are those of a configuration entry. A *quorum* is a majority of them, or of both sets in a joint configuration.

1. After the job has arrived, its node notes the index `a` that it has applied, and the configuration `C` in force there. It sends the seats of `C` a fresh nonce. Jobs share a round only if they arrived before it was sent.
2. A voter answers only if its disk is *proven* and it is at its floor ([B1](../bugs/b01-restored-disk-votes.md)). It sends the nonce, its incarnation, the catalog's lineage, and the term and index `(t, i)` of the last entry of its log that matters, whether committed or not. If it has purged that entry, it sends its checkpoint's place.
3. The node takes any quorum of answers whose lineage is its own, and whose incarnations are those that `C` names.
4. It waits until each answer of that quorum is *settled*: it has applied either index `i`, or an entry of a term above `t`.
5. If it has meanwhile applied a configuration other than `C`, it begins again. Otherwise it takes one view of its replica, and does in that view all that `JobCommands.check` and `Permissions` do. The snapshot is that view's version.

Further answers can only help, since any settled quorum will do. If none settles within about a round trip to the leader, the job is written as today. That timer chooses between two safe paths.

## 3. Promise 2, with fixed seats and sound disks

**Q1. An entry that was committed before the job arrived is in the log of some voter of the quorum, when that answers.** Both are majorities, and a voter never removes a committed entry that it has stored, except into its checkpoint.
This needs a voter to count an entry in step 2 *no later than it acknowledges it*. The leader must likewise count its own entry before that can commit.

**Q2. If that entry `E` matters, and has term `u` and index `e`, then `i >= e` and `t >= u`.** The voter reported its last such entry, and terms do not fall along a log.

**Q3. A settled answer means that `E` is applied here.** If index `i` is applied, so is `e`, and only one entry is ever committed at `e`. If an entry of a term above `t` is applied, its term is above `u`. It cannot come before `E` in the committed log, so it comes after it.

**Q4. So the snapshot has every ingest that was acknowledged before the submission.** An ingest is acknowledged only after its last entry is committed, and that entry matters.

**Q5. It has nothing that was committed after the confirmation, and no part of an ingest.** A replica applies only committed entries, the view is taken before the client is answered, and a version is made by one entry.

**Q6. Snapshots do not go back.** If one job has seen a version, it was committed, so Q4's argument holds for any job that arrives later.

**Q7. A site that is cut off confirms no job,** as today, since it has no quorum. With a quorum but no leader, jobs are confirmed if no entry that matters is in flight.

**What Q7 does not give.** If the leader dies with an ingest's entry on some voters, nobody can tell whether it was committed. A quorum that has such a voter waits for the election. At 5.6 commits a second, and perhaps 0.1 s until the news of a commit has spread, that is about half of all deaths.
So the target of 0.5 s without a leader is out of reach for jobs that read the dataset being written. A voter could report its last entry for each dataset, which would free the others. That needs Q2 again, with drops, rights and seats counted for every dataset.

## 4. Changes of seats

**Q8. A node with old seats cannot finish a round without learning of the next ones.** Let `C'` be the first configuration after `C` in the committed log. Suppose that it was committed before the job arrived.
If `C` is plain, `C'` is joint and includes it, so a majority of `C` stored `C'`. If `C` is joint, `C'` is its new set, and a majority of that set stored it, which meets the reader's majority of that set.
Either way some answer has `i` at or beyond `C'`. By Q3 the node applies `C'`, and step 5 sends it round again.

**Q9. If `C'` was not yet committed, every committed entry is on a set that meets each quorum of `C`.** Entries before `C'` were committed under `C`, or under its predecessor and then stored by a quorum of `C` along with `C` itself. Entries after `C'` are not committed before it is.
One case remains: a leader that has appended `C'` commits earlier entries by the rule of `C'`. That rule includes a majority of a set of `C`, as in Q8. It also covers a `C'` that is later overwritten.

**Q10. A voter that has retired does not answer,** or answers from its replica, which has applied its retirement. Both are safe. One that has deleted its log must never answer "nothing".
If too few of the old seats answer, the node catches up as a learner, or writes.

Q8 assumes that Ratis always passes through a joint configuration. Check that for every mode that `VoterAssignment` uses.

## 5. Restored, wiped and rebooted disks

**Q11. A voter that may have forgotten an acknowledgement does not answer.** A *lost* disk never votes again, and an empty one has another incarnation. An *unproven* one answers only once its log has reached its floor, which has every committed entry.
Having surveyed is not enough: it may then vote, but its own log is still short. The mark has each entry before any reply discloses it, so a *proven* disk has all that it acknowledged.

**Q12. An answer that was delayed is harmless.** It bears the nonce, so it was made after the job arrived, and Q1 speaks only of that moment. The voter may be wiped straight afterwards.

**Q13. A reader with an old disk is only behind.** Its `a` and `C` are old, and Q8 and step 4 bring it forward. One that has no state, or whose history differs (`HistoryChain`), takes no job today either. A copy of the state must bring its term and configuration with it.

**Q14. After `recover`, answers of the two lineages are never mixed.** But a majority of the old seats that comes back, out of touch with the new catalog, could answer its own readers. It could equally elect a leader and confirm their jobs today, so nothing is lost. Whatever fences such voters from voting must also stop step 2.

A machine that is resumed from an image of its memory is not covered, as today. But it does more harm: one such voter can spoil a read at once, and no history check would show it.

## 6. Revocations

**Q15. No job that arrives after a revocation was acknowledged is admitted.** Revocations, restrictions and new tokens matter, so Q4 applies. The token and the grants must be checked *again* in the view of step 5, since the first check ran on an older one. No block of a speculative start may leave before that.

**Q16. The round is a read barrier,** so it can stand for the first barrier of a restricted delivery ([leases on rights](leases-on-rights.md)). The 4 s count from when the round was *sent*. `OpenReads` must know of the call before step 5, or a revocation between the two would pass it by.

**Q17. The late record (section 8) may be refused, because its author has been revoked since.** The job then ends as a running one does today. If it has ended already, it was admitted rightly, but is not listed. That is a small loss, unless the state machine accepts a record by the rights at its own index.

## 7. Collection

Today the record pins the snapshot before anything is read. Now a scan may run while nothing pins it: the dataset may be dropped, or retention cut to a second, and the pieces swept.

**Q18. A missing piece is never taken for an empty one.** A holder scans a tile only if it has every piece that its catalog lists for the snapshot. The danger is a catalog that has forgotten the *list*.
`VersionHorizon.checkKept` and `DropTable.checkNotCondemned` guard that, but `BatchSearches` calls them before its search. They must hold *after* it too, or in the same view. Both conditions are final once they fail, so a check afterwards covers the whole read.
The same goes for every other reader of lists: the merger's tiles, statistics of buckets, and summaries.

**Q19. So an unpinned job is right, or fails.** If it fails thus before the client has been told a snapshot, it begins again by a write. If the client has been told, promise 2's "nothing that a job can read is collected while the job is kept" is broken.
With default retention that takes a drop, since a version is offered for 7 days. So the record of a job whose dataset is dropped within its first tenth of a second would be refused.

**The choice.** Either the promise gains that exception, or collection leaves a dropped dataset alone for a slack of the log's clock, and accepts late records meanwhile. The second keeps the promise unless a node is cut off for longer, which the promise already excepts. It uses a clock for availability only. Take the second.

## 8. The record, off the path

The node proposes the record at step 5, pinned to its snapshot, and does not wait. Submitted jobs, large jobs, saves and jobs with `--snapshot` are written first, as today.

**Q20. One id can now get two snapshots.** A client fails over before the record is committed, and the second node reads a newer version. Chunks of the two must never be mixed.
So the client learns the snapshot's full name and the datasets' ids before the first block, and sends them when it resumes. A client that does not declare this, as none of 0.3.0 does, gets a write. Plans, kept chunks and stages must be keyed by id *and* snapshot.
[Collection](collection.md) met this very fault once.

**Q21. The log may keep the other one.** The first node's record can commit after the client has given it up unheard, and has been answered by the second. A later fetch by id would then give another snapshot than the report names. Both are valid for promise 2, but one job has two answers.
To prevent it, a client that has heard nothing draws a new id for its next try. The first is then listed as a job that nobody fetched.

**Q22. Listing, cancelling and fetching by id may come before the record.** A node that does not know an id asks the job's home to finish its write, before it says "unknown". So the id should name its home.

**Q23. If the home dies after the answer and before the commit, the record is lost.** "A confirmed job can be fetched through any node for a day" is then false. No protocol without a write to a quorum can avoid that.

| option | cost |
|---|---|
| The last frame waits for the commit. | Nearly today's latency for a job under 150 ms, and it needs a leader. |
| The round carries the record, and each voter proposes it if the log lacks it after a while. | Larger rounds. It survives any covered loss of nodes, but not a restart of all, unless voters sync it. |
| The client keeps the record, and sends it with a later fetch. | Another client cannot fetch by the id. |

The second is nearest to the promise. With a sync at the voters it keeps it whole, for a few milliseconds. **Decide this before building anything.**

## 9. Where to attack

1. Q1: whether Ratis lets a voter's answer lag its acknowledgement, above all during a truncation or the installing of a snapshot.
2. The list of inert entries. A confirmation also forgets old jobs, spends their ids, uses quotas and moves the log's clock. Does admission read any of those in a way that a user could see?
3. Q9, where `JointElections` and `VotesAcrossChanges` depart from Raft.
4. Q3: whether a learner knows the term of what it has applied, and hears of a new leader's empty entry.
5. Q11: whether "at the floor" means that the committed entries are in the log, or only that the log is as long.
6. Q18's list of readers, and Q21 to Q23.
7. Load. Each node that coordinates asks 8 to 15 voters, so a site's rounds must be shared through its voters. A relay must start its round after the request arrives.

The simulation has no Raft, so it can check only sections 6 to 8. Sections 3 to 5 need a model of logs, terms and seats, and then real voters with restored disks.
Each of these planted bugs must be caught: a job joins a round already sent; a voter reports its commit index; an unproven voter answers; step 5 ignores new seats; the horizon is checked only before the search.
All of it goes behind a new format, since voters of 0.3.0 do not answer.
