# Checking the promises under faults

**Problem.** A client that dies or times out does not know whether its ingest committed, yet every later answer depends
on that. The checker must judge answers bit for bit all the same, without asking the system what it did.

**Options.** Neither of the first two was built.

- Search, for each job, over the subsets of such writes. One run had 99 of them, and a search for each job alone would let
  a write be in for one job and out for the next.
- Ask the catalog for its log. That trusts the thing under test, and is no part of the commands that users rely on.
- Chosen: after the faults, read every version that no acknowledgement named (9 in that run), and find the one write that
  explains it. That gives one timeline for all answers, for three small jobs a version.

Liveness is easy to pass by accident: with a 60 s timeout, any client outwaits a 10 s fault. So a fault stays until the
commands in flight have ended and new ones have succeeded.

**Wrong guesses.**

- The early acknowledgement was not caught at first: the kill came before any client had finished an ingest. Now nodes are
  struck just after an acknowledgement, and it is caught (21 violations of `saved`).
- A client at a cut-off site sits in one command for the whole fault, so nobody else asked there. Now colleagues join it.
- Few killed clients had committed (at most 9 of 94), so they are now killed later.

**What it found.** All times are from a shared machine with a load of 130 to 260 on 32 cores. No run has shown a wrong
answer, a stale snapshot or a lost ingest.

| seed | fault | finding |
|---|---|---|
| 1 | `corrupt-catalog` | One flipped bit in the identity file, which had no checksum, kept a node from starting, and blamed its configuration. |
| 1 | `corrupt-catalog` | A damaged checkpoint file kept a node from ever being ready. |
| 1 | `partition:site` | On healing, two appends met in a voter's Raft log, and every later one failed, while `status` said `fully_replicated`. This was seen in the node's log, not by the checker: it would have taken the loss of another site and two nodes to show. |
| 1 | `wipe:nodes` | After a halo was widened, rebuilding a node took 60 s instead of 2 s, and `dataset alter` up to 73 s: rims were built one call and one sync at a time. |
| 3 | `partition:site`, `site-mute` | A client that entered at the cut-off site took 25 to 37 s to finish through another. |

## After the last fixes

**What it had missed.** A review found that stand-ins swept their copies of month-long steps ([sweeping](sweeping.md)).
Chaos was blind to that twice over. It had no such steps; and it struck only a fully replicated federation, though the
promise to keep what was acknowledged has no such condition. It now has long steps, a timeless dataset, and the fault
`wipe-in-outage`. With the fix taken out (`planted/unlisted-loans.patch`), the first such fault broke `saved`.

These runs were of the Java code at `4ea129c`, with the new workload, all four at once at a load of up to 250. Each
`corrupt` fault is followed by a wipe.

| seed | faults | answers checked | ingests acknowledged | violations |
|---|---|---|---|---|
| 11 | `wipe-in-outage:site+2`, `kill:nodes`, `freeze:site+2`, `roll-back:nodes`, `corrupt-pieces:site+2`, `partition:pair`, `partition:site-deaf` | 399 | 129 | 0 |
| 12 | `kill:site+2`, `kill:most`, `wipe:nodes`, `roll-back:site+2`, `corrupt-index:nodes`, `partition:one-way`, `partition:site` | 403 | 126 | 0 |
| 13 | `kill:all`, `freeze:nodes`, `wipe:site+2`, `corrupt-pieces:nodes`, `corrupt-catalog:nodes`, `partition:site-mute` | 299 | 104 | 0 |
| 1 | `partition:site`, six times | 323 | 88 | 0 |

No node's log said "Already running", as the wedged voter's had. That was a rare race, so its absence here proves little;
`RacingAppendsTest` provokes it. The slowest job that had to succeed took 14 s, and the slowest mending 53 s. The runs held
only seven widenings of a halo.

Repair's share of the cores and the client's failover changed after that. At `cc1822f`, seed 14 (`wipe:site+2`,
`corrupt-pieces:nodes`) and seed 15 (`wipe-in-outage:site+2`) had no violation; the other kinds were not run again.

At `70bfd29`, seeds 21 to 23 went through all 20 kinds between them, with no violation.

After that, `test_large_result.py` failed once at a load of 200: the nodes that it killed had no part in the job. A cold
client's first handshake had been so slow that a node of another site answered first. The client now chooses again once it
is warm (`NodesTest`), and the test is unchanged.

## The checker blamed right answers

The planted loss was caught in three runs of three. The first also had three violations of `exact`, and its folder was
removed before anyone had looked. Had the system answered from lost tiles? Two more runs were made, with seed 1, and kept.
One had no violation of `exact`, and the other had two.

In that run a client was killed in an ingest of one month, which committed as version 45. The audit could not read version
45, since other months of it were lost, so the checker took it to hold nothing. Version 49 replaced those months, could be
read again, and still showed the killed client's. The two blamed answers were both at snapshot 49. With that ingest as
version 45, all 284 answers of the run are right, bit for bit. In both runs every job that failed without a fault said
`DATA_UNAVAILABLE`. So the checker was wrong, not the system. The three first violations can no longer be examined.

| option | |
|---|---|
| Excuse every answer after a version that could not be read. | Not built. It would hide wrong answers just where they are likeliest: over lost data. |
| Let each answer choose the hidden write that suits it. | Not built. A write could be in for one job and out for the next. |
| Chosen: look for one guess that makes every answer right, and then say `cannot-tell`. | It only ever comes with a violation of `saved`, so no run passes that failed before. If one answer is really wrong, no guess fits, and right ones may be blamed with it. |

`test_checker_after_loss.py` has such histories. The old checker found `exact` and `atomic` broken in the three honest ones.

## While the federation changes shape

**Problem.** Splits, moves, compaction and collection each take copies away, and each has steps that last a second or less.
The checker still knows only the commands.

| choice | why |
|---|---|
| Operators run beside the clients, and a fault waits for a reply that shows its step. | Hooks in the nodes would be exact, but would test other code than users run. The simulation has the exact steps. |
| Short retention is a mode of its own, without killed clients. | The audit finds writes of unknown outcome by reading old versions. In one mode for all, it would have had to guess in every run. |
| A run fails unless replies show each kind of reshaping. | This failed the first two runs, rightly: a low floor alone split nothing, since no tile of a global grid is hot. The storm was added. |

The runs were two at a time, at a load of 120 to 400 on 32 cores. Seeds 31 and 32 were of the Java code at `5c5f993`, and
the others at `1f0f68e`. Each `corrupt` fault is followed by a wipe.

| seed | faults | splits by hand, automatic | nodes replaced | merges | violations |
|---|---|---|---|---|---|
| 31 | `kill:leader@split-begun`, `wipe:site+movers@drain-pending`, `wipe:site+2@split-pending`, `kill:leader@drain-begun` | 19, 0 | 3 | 34 | a drain overran; no automatic split |
| 32, collecting | `kill:all@drain-pending`, `partition:site`, `wipe:site+2@split-switched` | 11, 0 | 2 | 10 | no automatic split |
| 33, links of 50 Mbit/s with a queue of 200 ms | `wipe:site+movers@joined`, `kill:nodes`, `roll-back:nodes`, `freeze:leader@split-pending`, `corrupt-pieces:site+2`, `partition:pair`, `kill:all`, `freeze:nodes`, `wipe:site+movers@removed`, `corrupt-index:nodes`, `partition:site-mute`, `kill:site+2`, `wipe:site+2` | 106 in all | 10 | 125 | five splits and drains overran; not whole after the last fault; one moment missed. No wrong answer or loss |
| 34 | `wipe:leader@drain-pending`, `kill:most`, `roll-back:site+2`, `partition:one-way`, `kill:all@split-switched`, `corrupt-catalog:nodes` | 31, 34 | 3 | 55 | 168, all from the last fault |
| 35 | `wipe:site+movers@drain-switched`, `freeze:site+2`, `wipe-in-outage:site+2`, `corrupt-pieces:nodes`, `partition:site-deaf`, `wipe:nodes` | 22, 13 | 4 | 34 | none |

**What it found.**

| seed | finding |
|---|---|
| 34 | A node whose RocksDB `MANIFEST` had been cut short started without its oldest table file, and without a word. It served with a catalog that had no datasets: it refused ingests and confirmed jobs, and failed other nodes' jobs with "has been dropped". The federation was never whole again. One ingest that it refused with status 2 had committed, so two answers were wrong by what clients had been told. With that write allowed, all were right. |
| 31, 33 | With `--timeout 60s`, a drain showed 100% for 100 s, and a split 99% for 180 s, while a wiped site was down or refilling. Neither failed. Both changes were made in the end. |
| 33 | After the last wipe the federation was not whole within 180 s. Each node lacked 40,000 to 150,000 tiny pieces, and fetched 60 to 250 a second, steadily. The load was 300 to 400; whether a quiet machine would do is not known. |
| 35 | With one site deaf, most jobs of the other two stood still for about 23 s. None failed. [The likely cause](../bugs/deaf-voters.md). |

**Wrong guesses.**

- Every command was given 120 s beyond its timeout in all. But a timeout bounds only the time without progress, and the
  drain of seed 31 had got from 0 to 100% between two outages. Giving it 180 s from its last percent was too lax, since
  it excused the 100 s that followed. A drain may now outlast the 180 s only while it shows progress within each timeout, so this
  one would still fail.
- The next join took the machines before a fault that was aimed at a removal could, so seed 33 missed that moment.
- With every version kept, the storm makes a long run large: 600 MB on the disks after 15 minutes. A site then took 157 s to
  refill, of the 180 s allowed. On a loaded machine, prefer several runs of a few faults.

**Planted bugs**, one run each. `unpinned-jobs` broke `kept` 8 times. `unproven-switch` left tiles without a copy and broke
`goes-on` 7 times; that run was stopped before its audit. `stale-snapshot`, `unlisted-loans` and the halo tests'
`narrow-in-space` no longer applied, and were written again. Each has since been run once and caught: by `fresh-snapshot` 8 times, by `saved` 6 times,
and by one test. So were `narrow-in-time`, and `double-count` and `dropped-halo`, which had to be written again too. The last had
still applied, roughly and in the wrong method, so the scripts now refuse a patch that does not fit exactly.

**The fixes.** Each write to the catalog's state now adds one to a tally and records the count so far. A state whose two numbers differ
has lost a table, and is set aside and copied again (`WriteCount`; `ReplicaTest` cuts a manifest at each tenth, and fails without it).
`split` and `member drain` now count only the progress that they show.

**The slow refill of seed 33** was a defect, not only load. A copy of that run's 16 disks was started again with the pieces
of the same eight nodes removed, so that about 810,000 pieces and rims were missing. In 8 of 8 thread dumps the refill was
waiting for rims. Each was gathered anew, with a cut and a reply for every neighbour, although other holders had it; and
each few thousand duties waited for their rims before the next pieces were asked for. Now all pieces come first, and a rim
is copied as a piece is. It is gathered only if no holder gives it, and then by one twin for both. Rims over 8 KiB are not
copied across sites; that bound is a guess. One run each, at `1f0f68e` without and with the change, with no clients, on the
shared machine (load 30 to 115 before, about 105 after). Times are from when all nodes served.

| | every tile meets the copy rule | whole | repair's bytes across sites |
|---|---|---|---|
| before | not within 117 s | not within 117 s: 310,000 missing, falling by about 2,700 a second | 45 MB by then, without what rims took |
| after | 24 s | 31 s | 118 MB |

The price is that small rims now cross links, also after a split or a merge if another site has gathered them first. Pacing,
twins and repeated reviews were suspected too, and left as they were. The fault run itself has not been repeated.

**After the fixes.** Each run had an eight-core VM to itself, which is too few cores for its nodes and clients, so jobs took 2 to 9 s at the median.

| code | seed | faults | verdict |
|---|---|---|---|
| before rims were copied | 32, collecting | 5 | A split and a removal timed out while two wiped nodes took 125 s to refill. |
| the same | 33 and 34 | 5 and 6 | Every promise held. With one site deaf, jobs took up to 24 s. |
| `77cf099` | 32, the same faults | 5 | Every promise held; that refill took 76 s. |
| `77cf099` | 33 and 34 | 4 and 5 | Every promise held. |

The last three had 120 splits, nine joins and removals, and 70 merges. They did not go through every kind of fault.

**Two tests raced their own set-up.** A drain could end before the loss that was meant to fall in its middle; now two of the victims go first,
which holds it up. So that test no longer loses all eight at once, nor is sure of moves in flight; `wipe:site+movers@drain-pending` does both, and was
among the faults at `77cf099`. And the first scrub could mend damaged pieces before the job that was meant to meet them. The test damages them
again only if the logs show that.

A review found the first of these weaker than the test it replaced. It now loses all eight at once again, the moment that a log
shows the second round of moves begun, so moves are in flight for certain.

## Crowding

The speed work added paths that no fault run reached: head starts, bands, stale views, mapped segments, spills and refusals.
`--mode crowded` aims at them. Of the planted bugs, `stale-snapshot` broke `fresh-snapshot` four times there with no cut but
`lag:site`, and `double-count` broke `exact` on a map of the bulk grid. These ran side by side at `4350651`, at a load of 200 to 580 on 32 cores:

| mode | seed | faults | commands | verdict |
|---|---|---|---|---|
| crowded | 1101 | 12, half of them lags | 1,605 | Every promise held. In faults: 14 spills, 30 spread jobs, 9 retried maps, 5 refusals. |
| reshaping | 1102 | 7 | 929 | Every promise held. |
| fixed | 1104 | 4 | 366 | Every promise held. |
| crowded, `--flood 300` | 1103 | 1 | | Stopped unjudged: its clients had taken nearly all of the machine's memory. We had guessed 40 GB; it was about 80. |

So no recorded run has filled a queue. Instead, one node was killed and one frozen by hand in the `flood` phase of `bench tail`. That
had 2,341 refusals, 56 spills and no failure; 489 jobs' cell counts and samples of 12 were right.

## Two tests that failed on an overloaded machine

- **Damaged pieces.** The answer was right, but no retry was counted. Every node's first discard came 20 s after its start, so the first scrub
  had most likely beaten the job. The test now holds the scrub off, and must see a retry the first time. An independent reader of that change also
  found that a first try which gave up beside a hedge went uncounted; it is now counted.
- **A drain with a bare majority of voters.** `member drain --timeout 2s` said that the catalog did not answer, where the test wants "stuck". There
  was no election, and the load was over 100. The test is unchanged. A repeated drain now needs one log write instead of two, and a wait that the catalog
  cuts short says that the drain is stuck and goes on. We had also just begun to run the Java tests beside the Python ones, and stopped that.
  **It failed again, in the first call.** So the time that a cold client takes to find a node no longer counts against that call, and a node that knows
  of the drain says so when the catalog is slow. Later [measurements](../bugs/drain-timeout.md) blamed the client, and both rewordings were removed.

## 2027-01-05: streamed ingests, late writes and cancelled widenings

Every client's writes now alternate between the loader's way and streaming, and `--mode streaming` is new. The checker had
two gaps. It accepted any unnamed version that changed nothing, which is just what a repeated commit looks like. And it
did not hold a guess at a hidden version to the rule on late writes.

All runs had 3 x 5 nodes, on 32 shared cores with a load average of 40 to 170.

| commit | `./trixel chaos` | `--kinds` | outcome |
|---|---|---|---|
| 859f82c | `--mode streaming --seed 11` | `kill`, `freeze`, `partition` and `wipe` of `:entry@mid-stream`; `kill:all freeze:site+2` | 11 alarms of the checker's own: it expected status 2 of a cancelled `alter`, which exits with 1, as the contract allows. Nothing else. No relay yet. |
| 18eae40 | `--mode streaming --seed 12` | `freeze:entry@mid-stream kill:entry@mid-stream partition:site-deaf wipe:site+2 partition:entry@mid-stream` | Held. The relay took only one connection, so it broke writes too early. |
| 18eae40 | `--mode streaming --seed 13` | `kill:entry@mid-stream partition:site kill:site+2 roll-back:nodes` | Held. |
| 18eae40 | `--mode collecting --seed 14` | `freeze:leader@split-pending kill:most partition:one-way` | Held. |
| 6e39101 | `--seed 1` | those of `test_chaos.py` | Held. |
| 6e39101 | `--mode crowded --flood 8 --seed 16` | `kill:mergers@map-begun`, and the `lag:site` of that mode | Held. |

Ten `Straggler`s then ran alone at 6e39101, twice, with no other fault. Both runs held. But in the first only 1 of 62 abandoned
writes committed: the relay stopped at an acknowledgement that comes just before the request. Once it let the client finish its
turn, 10 of 31 did, and none of them over a newer write. So the runs in the table seldom broke a connection at the commit itself.

Not tried: corruption and the aimed faults of drains with streamed ingests, and a planted bug for `late-write` or `innocent`.
That those two checks can fail is shown only by doctored histories.

## 2027-01-05: after the memory of splits, repair, compaction and scans was reworked

Four runs of `./trixel chaos` on new seeds, two at a time on a busy machine, and none repeated.

| commit | `--mode`, `--seed` | `--kinds` | outcome |
|---|---|---|---|
| c88e8aa | streaming, 9101 | `kill:entry@mid-stream freeze:entry@mid-stream partition:entry@mid-stream wipe:site+2` | held |
| c88e8aa | reshaping, 9102 | `wipe:site+2@split-switched corrupt-pieces:site+2 wipe:site+movers@drain-pending wipe-in-outage:site+2` | **broke** `recovers`, `goes-on` (a drain) and `settles` at the third, so the fourth was not reached |
| 0c05ee2 | crowded, 9103 | `kill:entry@map-begun wipe:site+2` | held |
| 0dc2e60 | reshaping, 9104 | `wipe-in-outage:site+2 kill:all@split-switched` | held |

No answer was wrong and nothing was lost. The failure is the system's, and **is not fixed as of f7c0d55**:

- A drain began to pass its seat on, and within a second the incoming voter was wiped, with six voters. For 320 s no seat
  was given again, so 9 of 15 votes were alive, `fully_replicated` stayed false and the drain was stuck. Jobs and ingests went on.
- The leader's heap still held Ratis's `ConfigurationStagingState`. Ratis 3.3.0's `EventProcessor` checks a staged change
  when its queue of events falls silent, which a busy log prevents. The seats were given once the clients paused in writing.
- To reproduce it: add a node, keep five clients submitting jobs, and drain a voter of that site. When the leader logs
  `Changing the seats`, wipe and start the new node and one voter. At c88e8aa and at 0dc2e60, one try each, nothing mended
  in 60 s of load. It did 10 s and 39 s after the load stopped.

## After the parent budget, purging the log by bytes, and idempotency keys

An independent check made nine runs on 3 x 5 processes of one busy machine, with new seeds and none repeated. **No promise was broken.** Two runs were of a script of its
own, which wrote over 430 MiB of log while seven voters were away, stalled a newcomer, dropped replies, and replayed 775 writes under their ids.

| commit | run | faults | commands | answers compared |
|---|---|---|---|---|
| 224e8c8 | its own | 10 | 2,652 | 1,153 |
| 3075ffc | streaming, reshaping | 15 | 2,788 | 1,325 |
| b32c6c5 | crowded, collecting | 10 | 1,888 | 974 |
| ad50466 | its own; reshaping, streaming | 14 | 4,531 | 1,983 |
| 81317c9 | fixed | 2 | 143 | 84 |

The slowest recovery took 86 s, after a wipe during another site's outage. The slowest job took 82 s, in a crowd after its mergers were killed.

Not covered: loss of power, full disks, clock skew, log entries over 3 MiB, a parent budget that is known to be full, and a newcomer's two-minute timeout. In a trial on three
nodes, one `status` that was asked without waiting said that the federation was not fully replicated. The cause was not found.

## 2027-01-05: after the reshaping

An independent check wrote its own workload and checker, with 8 clients on 3 x 5 processes, 40, 80 and 120 ms apart. At a967abd it made 33 faults in 30 minutes: wipes, partitions, kills, freezes,
a rollback and corruption, beside a widening, splits, a drain and compaction. There were 1,389 ingests and 2,898 answers compared. **No promise was broken.** We ran 15 of its scenarios again at 216db1a, with
1,154 answers compared, and none was either. (Its last audit then asked three times for a version that only the first run had reached, and was rightly refused.)

It found four things, all still to do:

- A job needs every piece of a batch that overlaps its time, even if all that batch's cells at that time have been replaced. With every holder of such a piece lost, which is beyond the promise,
  12 jobs failed with `DATA_UNAVAILABLE` though their cells had been ingested again.
- Once, with a site and two more nodes frozen, a wiped site repaired at a twentieth of its usual pace, though live nodes had most of its pieces.
- At a wiped site that was cut off, or whose sources were frozen, jobs failed up to 17 s after their `--timeout`.
- Once, 8 s after a rebuild, a megabyte crossed the links while all jobs' counters were 0. We do not know what it was.

## 2027-01-06: the planted bugs again

At `3fc89166`, one run each, with the default seed, on a busy machine. All nine that one machine can show were caught, each by the check that it names.

| patch | violations |
|---|---|
| `narrow-in-space`, `narrow-in-time` | 1 and 4 tests of `test_halos.py` failed |
| `double-count` | `exact` 6 |
| `dropped-halo` | `exact` 8 |
| `early-acknowledgement` | `saved` 1, since the run ended without its audit; `recovers` 1 |
| `stale-snapshot` | `fresh-snapshot` 10 |
| `unlisted-hinted-copies` | `saved` 7, `goes-on` 5, `recovers` 1 |
| `unpinned-jobs` | `kept` 16 |
| `unproven-switch` | `goes-on` 77, `saved` 69, and others |

`skipped-sync` needs a real loss of power, and was not run.

## 2027-01-06: faults that overlap

`--mode overlapping` restores a site and two nodes while the others are frozen, down or cut off, and during joins, drains and removals. Its first run found [B122](../bugs/b122-learner-lost-its-leader.md), and was stopped there.
With that fix, every promise held on seeds 1 and 2, with 16 faults, 10 replaced nodes, 578 acknowledged ingests and 1,617 answers. The simulation's `Overlaps` was clean on seeds 1 to 204.

For a few seconds after a split, `status` once said that some tiles were out of reach, with all nodes up. Most likely it counts a leaf whose piece is still to be cut from its parent's.
