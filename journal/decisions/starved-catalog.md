# A catalog whose voters are alive but starved

## The problem

On [four cores](../measurements/small-machines.md), and on 180 busy one-core machines, commands failed with `CATALOG_UNAVAILABLE`, "most of its voters are down",
while every node was running. We ran the chaos test's faults on 4 pinned cores of a busy 32-core machine, with a temporary log line for each
write, and read each thread's time on the run queue from `/proc`. Every figure is from a single run.

## What really happened

- **The load is tiny**: about two writes a second, one for each command and a third of them only to read linearizably. Raft is 9% of the nodes' processor time.
- **The leader's cost is in messages.** Ratis sends each voter two appends for a write, and doubles its heartbeats while they go unanswered. That is 7% of a core,
  of the 20% that the leader's process got. It all passed two Netty threads, which shared that with 20 to 35 runnable others and were runnable 60 to 86% of the time.
  So writes queued: for 30 s with no fault, most took 4 to 7 s.
- **A slow write became several.** A client gives its first node 4 s, then shuns that site, shakes hands with another node and starts again. The writer sent its
  proposal again every 3 s. A scan that was quiet for 3 s was started on a second node, in 5 of 25 jobs with no fault.
- **A node with an empty disk replayed the whole log**, for over 60 s, and failed its site's clients meanwhile. It now copies the state.
- **Most warnings were true.** Nearly every "does not answer" named a frozen or cut-off node. The false ones came from a node that had just started, whose own
  handshakes were late. "Timed out gracefully shutting down" is `Reconnector` replacing a connection to a silent voter.
  In our first run the leader was lost only at the founding, twice, and when its site was muted.

## What we chose

**Local health awareness** (Lifeguard: Dadgar, Phillips and Currey, 2018). `LocalHealth` averages how late a 200 ms timer is, which was 10 to 14 ms in these runs.
Above 5 ms it stretches timeouts in proportion, at most three times. A node tells clients its factor in each pong.

| option for timeouts | why not, or why |
|---|---|
| Longer ones for all | Slows every fail-over on a healthy machine. |
| Phi-accrual on arrival times | Ratis sends no heartbeats while entries flow, and peers are pinged only during calls, so there is no steady series. A new client has no history. |
| The client's own timers, for its first try | Tried in run 3: 267 of 354 tries still had 4 s. A client's process has few threads, and is less late than the node. |
| Wait on while the log moves | Would outlast the user's `--timeout`. |
| **The process's own timers** | No message, and no change where the machine keeps up. It does not help a healthy node to judge a starved one. |

| option for the leader | why not, or why |
|---|---|
| A higher priority for Raft's threads | `nice -10` cut their wait for a core from 5.3 to 2.3 ms, but needs root. Lowering the others' is inherited by every thread that they start. |
| A short scheduler slice (`sched_setattr`), which needs no root | No gain: 5.6 ms. |
| Heartbeats on the appends' connection | Half the handshakes, but a large entry on a slow link would depose the leader. Not tried. |
| No commit entries; committed entries in the proposal's reply | Would about halve the messages, but needs another way to tell all voters of a commit. Not built. |
| **Nagle's algorithm while starved (`PacedAppender`), and seven Netty threads** | One append in flight to each voter, and no doubled heartbeats. The busiest of those threads was then runnable 30 to 46% of the time. |

Also: a proposal is sent again only when the leader changes or fails it, with backoff. The leader's backlog is bounded, and proposals and surveys take no thread
of their own. A timeout no longer blames the voters if the log moved meanwhile (`CatalogTimeout`).

**Check this again with every new Ratis**: `AdaptiveTimeouts` replaces two private fields, since Ratis has no way to change its timeouts while it runs.

## Every run

Times are from the start. Only runs 4 and 5 were checked. The machine's other cores were heavily overloaded.

| run | code | writes: median, 90th percentile | faults began at | |
|---|---|---|---|---|
| 1 | As it was | not logged | 108, 228, 321, 505 s | Stopped at 510 s. |
| 2 | Stretched timeouts | 1.3 s, 5.0 s | 151, 251 s | 30 of the first 98 writes failed or were refused, in the stall above. Stopped at 420 s. |
| 3 | Also the paced leader | 1.4 s, 5.0 s | 104, 196, 358, 549 s | None of the first 87 failed, but there was a stall of 4 to 8 s later. No leader was lost. Stopped at 900 s. |
| 4 | Also longer tries and hedges, and newcomers' 12 s. With other work on commands, drains and rims | 0.85 s, 3.4 s | 96, 159, 302, 418 s | **Every promise held, but in 791 s.** No stall without a fault. One election after the founding, in the wipe. |
| 5 | Also other work on nodes, and no added logging | not logged | 80, 129, 233, 400 s | 753 s, and **not whole 185 s after the wipe**: the seats were full after 70 s, but pieces were still missing. No patient job failed. |

## What went wrong

- **Stretching broke changes of seats.** Ratis counts a newcomer as silent for one longest timeout from the start, and gives up after three unstretched ones.
  In run 3 the wiped voters got their seats only at the fifth try, 30 s late. Newcomers now have 12 s. Our first two tests of that passed without the fix.
  **That is not the whole cause**: in runs 4 and 5 the change after the wipe still needed three tries. In run 4 `Watchdog` also restarted three slow newcomers.
  It now waits longer on a starved machine, which no run has tried.
  See [changes of seats](#changes-of-seats).
- **The sampler's thread made the simulation diverge**, since it starts once for each process. Health now comes with the `Dialer`, and a simulated one has none.
- We expected lost leaders and false suspicions to be the main cost. They were rare; latency and repeated work were not.

## Changes of seats

**Two newcomers got two changes.** On a busy machine `DeadVotersTest.eightVotersFillSeatsFromTheSameSiteOnly` saw both a6 and a7 seated, and then
found a6 missing from a7's voters, with dead a2 still among them. So a7 had been seated first and alone, and had not yet applied the second change.
The leader began a change as soon as any heir ran Ratis. We suspected the stretching, but that test's nodes never stretch, and the race is older.
The run kept no log, but holding a6's Ratis back for 3 s gave the same failure.

We first made a ready newcomer wait up to 10 s for the others, so that they shared one change (`SeatBatching`, in 5b7b051). A second reader had us remove it: it delayed the repair
of a quorum that was at its thinnest, for good if a spare kept missing surveys, and it could not close the race. The test was wrong, since it read a replica that might be behind.
It now syncs first, as that reader prescribed.

**The more starved the leader, the less time a newcomer had.** Ratis's staging timeout was a fixed 12 s, less the one longest election timeout by which
it backdates a newcomer: 10 s when healthy, but 6 s when stretched three times. One late newcomer fails the change for all. That fits the tries of
run 5, which were 11 s apart. `AdaptiveTimeouts` now stretches the staging timeout too, through a second private field, which leaves 10 to 30 s.
A fixed 36 s would have let `SeatChange` time out first on a healthy machine, and that costs an election.
Our first two tests passed without the fix, since a second try succeeded; the test now counts tries. The chaos run has not been repeated with this,
and we have not found why the first, lone newcomer of runs 4 and 5 took 13 and 25 s.

## Limits

- On a starved machine a dead leader is replaced after 3 to 6 s rather than 1 to 2, a frozen node is noticed after 8 s or more rather than 3, and a client stays 12 s
  rather than 4 with a node that is cut off. How late the timers of a busy one-core machine are has not been measured, and none of this has run on 180.
- A write passes some 25 threads, and each waits its turn. That is why it still takes a second or two.
- Each node pings each suspect every 2 s, which grows with the size of a dead site.
