# The job path track: where it stands, and what comes next

The aim is that no job waits for one slow, dead or leading node, with fewer mechanisms than today. The placement and the formats stay.
The track's folders are `query` and `rpc` in `server/node`, and `testing/bench`.

## Targets

| | at 0.3.0 | now | target | phase of `bench tail` |
|---|---|---|---|---|
| 3 x 8 local nodes: p99 with a node frozen; restarted; the leader killed | 1.5; 0.45; 1.8 s | [0.30; 0.27; 0.16 at worst](../measurements/tail-on-24-nodes.md) | 0.5 s | `frozen`, `restarted`, `leaderless`, beside `light` |
| There, large jobs with one node at a sixth of its speed | 0.38 | 0.86 on 1 x 8 | 0.8 | `slow` over `mix` |
| The mix on 180 machines: small jobs' p50; p99 | 0.4; 1.7 to 2.3 s | 0.37; 2.9 | 0.2; 0.5 s | |
| Its p99 after a node dies; after a site and two nodes do | 1.3; 5.4 s | 8.9; 24 | 1; 3 s | |
| Its p99 in the second minute after all restart | 6 to 14 s | 6.1 | 2 s | |
| The busiest node under 50-fold skew, over the median | 8.2 | 3.9 | 1.5 | `bench skew` |
| Each of 1,000 nodes, over one of 57; their p99 | 0.43 to 0.48 at 492; 2.3 to 6.6 s | 0.40 at 492, or 0.63 for equal hosts; 2.6 | 0.85; 1 s | |

**Start from the last runs [on 180 machines](../measurements/long-chunks-on-180.md) and [on 492](../measurements/half-as-much.md).** No job failed in either, and no target for real machines is met.
The figures of 0.3.0 on 180 machines are from quicker hosts: on hosts like these, [its job path](../measurements/faults-on-180.md) gave 0.8; 6.7 s, and 40 s in the second minute. Its faults were not timed there.

Each row below is one run of one-processor nodes, with every job's cells counted and a few jobs compared with the reference. None failed.

| nodes; the machine's load on 32 cores | code | result |
|---|---|---|
| 1 x 8; 40 | With the table of health | `slow` over `mix`: 1,007 over 1,166 million cells a second and core, or **0.86**. At best it is 0.90. The node was found in 2 s, and no other was. There was no control, and the 0.38 above is of 3 x 8. |
| 3 x 5, warm; 35 to 70 | The timer and the first skipped tally | Of about 80 jobs each, the worst took 0.29 s in `light` and 0.30 s in `restarted`. In `frozen` one took 2.1 s, and the next 0.33. |
| 3 x 5, cold, with no cache for quick starts; 50 | All that is merged of health, attempts and restarts | p50 and p99 of about 155 jobs: `frozen` 0.31 and 0.73 s, `restarted` 0.31 and 2.4, `leaderless` 0.31 and 2.1. `light` was still compiling, at 0.38 and 4.3, so this run has no baseline. |
| 1 x 5, cold; 70 | With late jobs moved to a neighbour | p50 and worst of about 85 jobs: `light` 0.45 and 2.6 s, while it still compiled, and then `frozen` 0.21 and 1.45. There was no control. |

- In the second and third runs, one job of `frozen` took over 2 s with no retried task. That is probably the client whose own node froze.
- The slow jobs of that `restarted` all began 17 to 22 s in, probably as the node came back. A node with under 256 MiB does not warm up, and so never says that it is slow, and one ping clears it while it is still joining.

## Where it stands

| part | state |
|---|---|
| [A timer with a budget, and an allowance for each attempt](no-tally-on-the-path.md) | Merged. `FinalTally` stays, for resumed and striped jobs and those that have crossed. |
| [One table of health](site-health.md), and a stopping node's hand-over | Merged. Four of the six judges stay, since they answer other questions. [On 180 machines](site-health.md#on-180-machines) both verdicts flapped, and kept the sites saturated after a restart. Both have been bounded since. |
| [Combiners](combiners.md), for a long job of one chunk | Merged. No end-to-end test reaches their threshold, but the simulation combines about 500 slices. |
| One way to hedge a chunk (`ChunkAttempts`), in place of two | Merged. A chunk that only another site can compute is hedged there once it is five times too late. |
| A joining node is asked last | Merged. It is pinged each second until it has joined. A fixed 10 s was tried first, but a node with little data never says that it is fit again. |
| [A late job moves to a neighbour](client-failover.md#a-late-job-moves-to-a-neighbour), in both clients | Merged. |
| [A shorter warm-up, and large jobs wait at a cold site](scanner-warm-up.md#back-at-work-sooner-and-a-cold-site) | Merged. The warm-up takes 20 processor seconds for 49, where the target is 10. On 180 machines [the first version](scanner-warm-up.md#back-at-work-sooner-and-a-cold-site) released large jobs as a herd. |
| One chooser of sites | **Only begun.** `SiteChooser` is the one class that asks other sites for their load, and judges it. |
| The phases `slow`, `light`, `frozen`, `restarted` and `leaderless` of `bench tail` | Merged. |
| [Early work that survives other commits, and cheaper calls and tiles](cheap-calls.md) | Merged. A call wakes half as many threads. 0.2 ms a call and 0.1 ms a tile are not shown. |
| [Quorum reads](quorum-reads.md) | Merged, from format 10, after an independent check. On 3 x 2 nodes the p50 fell from 190 to 309 ms to 87 to 134, and the p99 without a leader from 3.2 s to 0.4 to 1.0. `run --json` and Python's `compute` show an id, and still wait for a write. |
| Lending of hot tiles | **Not merged.** Commit `256b59c3e` has it, with its page. It evens out counted work on 12 nodes, from 2.4 to 4.3 to 1.2 to 1.3, but showed no gain in processor time there, and lent nothing that we could see on 180. No independent check has run. Splitting by measured cost was only modelled, in `6c122d892`. |
| [Long chunks, a spared leader, bounds on a late merger's hedges, and waiting for busy holders](long-chunks.md) | Merged. Chunks four times as long took 20 to 31% off ten local nodes' processor time. The rest has unit tests only. |
| All else | Not begun. |

## What is decided, and on which numbers

These come from prototypes on 3 to 24 one-processor nodes, one to three runs each, unless they say "modelled".

| decision | evidence |
|---|---|
| One shared view of health for each site. | Avoiding two throttled nodes of 24 took large jobs from 1.3 to 3.6 a second. Telling all nodes of two frozen ones took the p50 from 0.12 to 0.02 s. The test named the nodes: detection was never built. |
| Quorum reads, and no leases. | A p50 of 173 ms falls to 49. A lease gives 14, but needs clocks. |
| Keep speculative work unless a commit touched what it reads. | At 5.6 commits a second, scan calls rose by 56%. |
| Fewer hand-offs. | A call fell from 0.5 to 0.3 ms, in a trial that gave up fairness. |
| No late binding. | 2.2 jobs a second with slow nodes, but 2.3 against 3.0 to 3.6 without. |
| No bucket on fewer nodes, and no shared queue lengths. | Modelled at 333 nodes a site, with slow nodes: 33% and 55% of the cores, against 56% today. |

On 492 machines, [slower hosts and idling](../measurements/half-as-much.md#where-the-rest-goes) make up most of the loss.

## The next parts

The two lists share no file within a step. Anything that changes a message's meaning goes behind a format, and nodes of the release before must work beside it.

### Health, attempts and restarts

| step | files | done when |
|---|---|---|
| 1. Take `slow` and `mix` on 3 x 8, on a quiet machine. | | `slow` gives 0.8, and `mix` and `triple` lose nothing to the timer. |
| 2. Bound a node's open calls of every kind, since a relay of ingests still drowned. Then try a wider window of long chunks, and deal tiles by each holder's speed. | `GrpcNetwork`, `SiteRelay`, `ChunkWindow`, `ReplicaLocator` | No node of 492 takes its site for dead, and the median one does not idle. |
| 3. Count the verdicts there again. In place of the backoff, try a patience that follows the site's slowest recent ping. | `SlownessJudge`, `HealthNews` | A healthy site under the mix gives next to none, and `slow` and `frozen` lose nothing. |
| 4. Let a merger at another site decline when it is busy, as a combiner does. That would replace the pings, and make sharing and offloading one rule. | `SiteChooser`, `ChunkSlots`, `MergerPlacement`, `Combiners` | `one_site` loses nothing. `ScatterGather.accept`, which takes each tile once, is unchanged. |

The other choosers were read, and left. `OneSitePolicy` and `NearLimitPolicy` say which sites are *allowed*, for the limit between sites, and are asked at admission too. `SiteAffinity` picks a chunk for a site.
`MultiSiteScanPolicy` and `ResultPath` each have a cost model, and could share one. `FinalTally` stays for [its reasons](no-tally-on-the-path.md), and no further judge or threshold of size proved to be covered.

### Snapshots, cheap calls and hot work

| step | files | done when |
|---|---|---|
| 1. Give the chaos runs jobs that show no id, and freeze a relay of quorum reads. | `QuorumReads`, `testing/chaos` | No promise breaks, and a relay's rounds cost little. |
| 2. Free `run --json` and `compute` of the leader, which takes [records that the voters keep](quorum-reads.md#2-the-decisions). | `JobWriteBatcher`, `JobPlanner.recordOf` | No promise has an exception. |
| 3. Time a call and a tile on a quiet machine. Then try one lasting stream between two nodes, and a scanner that outlives its call. | `ScanService`, `NodeConnection` | 0.2 and 0.1 ms, and the tests of fairness pass unchanged. |
| 4. One read for a whole cold piece, after [direct reads](direct-reads.md). | `ReadPlan` | Near the 0.15 s that the disk needs. |
| 5. The busiest of 180 nodes has about 4 times the median's work, with lending or without. Find whether lending began at all. | `HotTiles` | `bench skew` gives 1.5. |

## Traps

- A test that expects `retried_tasks > 0` must run its job at once after the fault, as `ready_to_run` in `test_lost_nodes.py` does. Any node's call may tell the site.
- The Java and Python clients have their own failover. One that has run fewer than eight jobs waits over a second when its own node freezes, whatever the nodes do.
- `bench mix` keeps its large jobs running until its last ingest has ended, which can be minutes late. Wait for it before the next step.
- An unmerged design needs a cherry-pick, since it came into history by a merge that took none of it.
- Young nodes spend 39% of their time compiling, and a small job's cost falls fourfold in 150 s. Warm them before comparing.
