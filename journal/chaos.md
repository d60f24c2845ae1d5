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

**Not explained.** The planted loss was caught in three runs of three. The first also had three violations of `exact`, and
its folder was removed before anyone had looked. The other two had none: their jobs over lost tiles failed clearly. When
lost data hides a version that no acknowledgement named, the checker cannot tell which write it holds, and would blame
right answers. That is the likely cause, but it was not shown.
