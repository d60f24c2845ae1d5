# Simulating the real code

## The problem

Tests against real processes try few histories, and cannot repeat one. The races that matter here last
milliseconds: a disk replaced between its receipt and the commit, a presumed-dead node answering late. We wanted
thousands of schedules, each replayable, of the code that ships. That code blocks, on virtual threads, and reads the
clock in many places.

## Options

| option | runs | cost |
|---|---|---|
| A model of the protocols | none of the real code | Finds no bug of the implementation; all three below are such. |
| Protocols rewritten as state machines | the real code | Gives up plain blocking code everywhere. |
| Clock, threads and ids handed in | the real code | Seams all over, and one forgotten call breaks replay. Waits inside the JDK and Caffeine stay in real time. |
| **Compiled classes rewritten for the test** | the real code | Leans on two internals of JDK 25, and needs JVMs of its own. |

Only the last was built. It leaves production with three plain interfaces and no hook: `Dialer` (sockets), `Store`
(RocksDB under the catalog) and `LoggedCatalog` (who orders the log), beside the existing `PieceStore`.

- Each simulated process has its own scheduler for virtual threads, and all feed one queue of events. A crash drops a
  process's events, so its threads stop wherever they are; a freeze holds them.
- `System.nanoTime` is redirected, in our classes and in `java.util.concurrent`, so every timed wait is virtual.
- `synchronized` becomes a lock, since the JVM hands monitors over from a thread of its own.
- The delay before a thread goes on is a hash of its number and the time. With dice, it would follow the order in which
  an executor interrupts its threads, which is that of their identity hashes.
- Batches and chunks are shrunk, so that a few dozen cells make several of each.

Sockets are replaced below gRPC's call interfaces, so pings, suspicion, hedging, cancellation and the client's failover
are real, and wrong suspicion arises by itself.

## Results

At `fda669a`, seeds 1 to 10,000 were clean: 223 million steps in 229 s, in five JVMs on a shared machine. They held
60,370 faults, 77,121 acknowledged changes, over 59,000 checked results and 150,070 pieces handed back; 1,366 requests failed
clearly. A test plays twelve seeds forwards in one JVM and backwards in another, and compares hashes of their traces.

Bugs were planted at the same commit, one at a time, and seeds played from 1:

| planted | first caught at seed | as |
|---|---|---|
| A hedged partial is merged twice (and the merger's own count is off) | 35 | a wrong group |
| The client counts a repeated chunk twice | 27 | wrong `cells_scanned` |
| A receipt is given before the write | 2 | too few copies at a commit |
| A missing piece reads as empty | 2 | missing groups |
| The snapshot is taken from the node's own view | 4 | a stale snapshot |
| Quantiles share values across sites (and the meter's guard is off) | 14 | raw cells on the wire |
| Receipts of a replaced disk are honoured | 128 | too few copies at a commit |
| One holder's receipt suffices for a hand-back | 3 | too few copies at a hand-back |
| A barred ingest may commit | 118 | too few copies at a removal |

Those seeds hold for that commit only, and the 300 of the usual run catch a rare bug by luck. "A barred ingest may commit"
failed 13 of seeds 1 to 1,500 just before `53cf448`, 12 at it, and 12 at `c0ef874`, where the first was seed 556. So the usual
run missed it there; `CustodyTest` did not.

## Bugs that it found

A seed changes its meaning with the code, so each has a test of its own.

1. **Two widenings at once**, one in space and one in time. The slower had read the other dimension before the faster
   changed it, and was refused for "narrowing". It now reads again (`1669360`, `WideningTest`). Seen once in 60 schedules
   of an earlier workload.
2. **A stand-in kept its copies until its next restart** if its loan was ended by a hand-back that an earlier process had
   proposed. Only the proposer watched for the entry; now the sweeper watches each loan for which it keeps pieces
   (`7c9275e`, `HandBackTest`). Three of 9,850 schedules.
3. **An ingest could take effect twice.** This one was found by reading, while explaining another failure; no schedule hit
   it. Since nodes renew lapsed receipts, a refused commit may still succeed from an earlier try at another node, even
   after the client's next attempt. The client now has the attempt barred first (`fda669a`, `UploadTest`).

## A bug that it missed

Stand-ins swept copies that a commit had counted on, if the batch also had timeless tiles (fixed in `413b2f1`). Only
[steps with long bounds](long-bounds.md) make such a batch, and the workload had none. The checks were strict enough;
nothing led them there.

Since `53cf448` a fourth user, beside the three, works on a dataset whose bounds run from half a day to two months, overlap,
and change when a step is replaced. It joins by cell, trixel and radius, both by bounds and with the timeless mask. A commit
is now also checked for loans that it failed to list. The test fails if a kind of join never finds a partner, or if no node
stands in for a long step.

With the fix reverted, 34 of seeds 1 to 300 fail, **first seed 32**: too few copies, as soon as the ingest commits. Without
the new check, seed 32 is still the first, when the stand-in removes its copy.

At `53cf448`, seeds 1 to 10,000 were clean: 291 million steps in 356 s, in eight JVMs on a shared machine. They held 97,787
acknowledged changes, 3,959 batches of long steps with a stand-in, and 10,981 checked results that found partners by bounds.
They were clean again at `be7dd4a`, which changed how repair is scheduled: 276 million steps in 262 s.

## Growth

Splits, moves, members, compaction, collection and drops joined the schedules in `61640e8` and `7d12891`. The old check,
"enough disks have the piece", no longer meant much: copies now lie around that are about to be swept. Two things replace it.

- **Only copies that must be kept count**, leaf by leaf. A step that releases copies on proof must meet the rule but for
  losses that the catalog cannot know of. Any other step must take nothing away.
- **The cells of every promised version are read from the disks**, and held against the model. The oracle keeps its own
  account of what is promised, by the true time. A wrong merge thus shows at its entry, whether or not a job reads it.

It found two bugs:

1. **A restarted node removed pieces that it held** (`925cb22`, `SweeperTest`). A crash can leave a node's copy of the catalog
   older than its pieces. The sweeper judged the children of a split by the map from before it, and both holders at a
   site removed theirs. "A view that is behind only keeps a piece longer" had been true while the map never changed.
   The sweeper now goes by the map only once the node has caught up. One of the first 18 schedules.
2. **A forgotten job came back at another version** (`794d56f`, `CollectionTest`), confirmed by a late repeat of its
   submission. A fetch then gave the wrong snapshot. It takes a retention shorter than a message's delay. The catalog now
   remembers such ids for twelve hours. One of 400 schedules.

Bugs were planted one at a time, around `7d12891`, and seeds 1 to 100 played:

| planted | seeds that fail | as |
|---|---|---|
| A switch makes no loans of later batches | 3 | too few copies at a switch |
| Proofs are honoured after a restart | 3 | too few copies at a switch, or at a leave |
| Proofs are honoured from before the map changed | 1 | a false proof |
| The sweeper ignores `Removals` | 1 | a false proof |
| The sweeper does not wait to catch up (bug 1) | 1 | too few copies at a removal |
| A node leaves without proofs | 1 | too few copies at the leave |
| Children are not filled from the same site | 26 | a piece on a link between sites |
| A merge loses a hide | 13 | wrong cells in a version |
| A merge skips the check of receipts | 15 | too few copies at the merge |
| The horizon ignores jobs | 26 | collected too soon |
| A drop ignores jobs | 4 | collected too soon |
| Forgotten ids may be confirmed again (bug 2) | **0** | |

Several are caught by one seed in a hundred, so the usual 300 may miss them. The last is left to its own test.

With both fixes, 2,916 schedules were clean on `288a27d` with the simulation of `7d12891`: 129 million steps. They held
3,691 splits (831 nested), 4,995 switches of moves, 441 joins, 295 leaves, 7,984 batches merged, 6,072 collected, and 3,555
faults at the steps of those. Another 3,240 were clean at other commits. The run of 10,000 was not finished then (it has been since: see the end): the
machine was shared, at a load of 100 to 300 on 32 cores, and gave about three schedules a second. The usual 300 took 247 s
there, in three JVMs; they have not been timed on a quiet machine.

## Wrong guesses

- We set the splitter's floor to a few hundred bytes, and took automatic splits for covered. A count showed that none
  happened in 300 schedules: pieces here are mostly header, so no division would pay.
- The first check for uncollected batches took one without cells of its own for garbage. It held halo cells.
- We expected a few dozen cells never to reach a parallel stream. They did, and one schedule in eight was not
  repeatable. The scheduler now fails a schedule in which a foreign thread wakes one of ours.
- Random faults missed the replaced disk's receipts in 200 schedules. That race now has a fault of its own, and six faults
  in ten wait in ambush for a chosen call.
- The stand-in for Raft registered a disk once. The real node also notices when an earlier process's late registration
  displaces its own. Seven of 4,009 schedules failed, and none has since the stand-in does the same.
- Rims took most of the time: a schedule with a widening had 48,000 steps, one without 19,000, since each of a tile's six
  holders gathers its rims by itself. One schedule in five now widens.

## Limits

- Raft, the catalog's membership and forwarding, TLS and the real disk format are not in it. They have their own tests,
  and `./trixel chaos` runs them all together.
- Threads switch only where they block, so a data race between two plain statements goes unseen.
- Raw cells are recognised by the sender's own label, not by their bytes.
- A way of storing cells that the workload lacks goes untested: curvilinear grids and further dimensions, at present.
- The splitter never chooses a split. No fault lasts the two minutes after which the steward cancels a change; the
  schedules cancel by hand. The copy rule never rises, and seats pass by a stand-in for Raft.
- Data is destroyed only within the promise. What happens beyond it is not simulated.

**A refusal that was not final** (seed 2326 at `bc61513`). A delete was refused because its dataset had been dropped. Its proposal entered
the log a second time after the name had been created again, and deleted from the new dataset. A refused drop could have dropped it. The
catalog now remembers such refusals (`Refusals`, with a case in `CollectionTest`).

**A slot for a drained node** (seed 3049 at `bc61513`). A node that held nothing was drained, and then a move that had been planned
before the drain gave it slots, so its removal was refused. The catalog now refuses such a move (`RollTest`).

Seeds 5523 and 6730 failed with the same refusal. After both fixes, seeds 1 to 10,000 were clean at `77cf099`.

At `4350651`, after the work on speed, seeds 1 to 3,000 were clean: 132 million steps.
