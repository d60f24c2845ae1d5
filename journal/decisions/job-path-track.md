# The job path track: where it stands, and what comes next

The aim is that no job waits for one slow, dead or leading node, with fewer mechanisms than today. The placement and the formats stay.
The track's folders are `query` and `rpc` in `server/node`, and `testing/bench`.

## Targets

| | at 0.3.0 | target | phase of `bench tail` |
|---|---|---|---|
| 3 x 8 local nodes: p99 with a node frozen; restarted; the leader killed | 1.5; 0.45; 1.8 s | 0.5 s | `frozen`, `restarted`, `leaderless`, beside `light` |
| There, large jobs with one node at a sixth of its speed | 0.38 | 0.8 | `slow` over `mix` |
| The mix on 180 machines: small jobs' p50; p99 | 0.4; 1.7 to 2.3 s | 0.2; 0.5 s | |
| Its p99 after a node dies; after a site and two nodes do | 1.3; 5.4 s | 1; 3 s | |
| Its p99 in the second minute after all restart | 6 to 14 s | 2 s | |
| The busiest node under 50-fold skew, over the median | 8.2 | 1.5 | `bench skew` |
| Each of 1,000 nodes, over one of 57; their p99 | 0.43 to 0.48 at 492; 2.3 to 6.6 s | 0.85; 1 s | |

None is shown to be met yet.

## Where it stands

| part | state |
|---|---|
| [A timer, and no tally on the path](no-tally-on-the-path.md) | Written, and **not merged**, since its fault tests have not all run, and the timer may cost time at saturation. It is the commits "Hedge a small job's scans by a timer, and wait for no loser's counts" and "Hedge no brief task while most of the others still run". |
| The phases `slow`, `light`, `frozen`, `restarted` and `leaderless` of `bench tail` | The commit "Time the tail with a frozen, slow or restarted holder, and with no leader". It needs neither of the above. |
| [The argument for quorum reads](quorum-reads.md) | Written, and not checked. |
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

The model explains half of the loss on 492 machines. Time a fixed loop on every machine in the next large run, to tell cold code and shared hosts from the design.

## The next parts

The two owners share no file within a step. Anything that changes a message's meaning goes behind a format, and nodes of the release before must work beside it.

### First owner: health, attempts and restarts

| step | files | done when |
|---|---|---|
| 1. Take the baseline on a quiet machine, and try the timer at saturation. Then finish the first part's tests, and merge it. | `StragglerDetector`, `ScatterGather` | Every phase above has three runs of each release, in turn, on 3 x 8. The `mix` and `triple` phases lose nothing. |
| 2. One view of health: serving, slow or down. Begin behind `PeerNetwork.isSuspect`, `isSilent` and `doubt`, so that callers need not change. | `FailureDetector`, `LocalHealth`, `Detours`, `Witnesses`, `AbsenceMonitor`, `GrpcNetwork` | Others confirm a verdict. It does not flap, and at most a fifth of a site is slow. Write that test first. |
| 3. Ask slow, warming and stopping nodes last in every role. | `OutstandingRequests`, `MergerPlacement`; delete `SparedVoters` and `WarmUpNotices` | `slow` gives 0.8. |
| 4. An allowance between sites for each attempt, 0 for a first try within the site. | `JobTrafficCounter`, `JobTrafficLedger`, `JobAccount`; delete `FinalTally` and `SelfContainedScans` | No job asks a frozen node for counts. An unheard attempt's allowance counts against the limit. |
| 5. One scheduler of attempts. | `ScatterGather`, `StragglerDetector`, `StandInMergers`, `ChunkRace`, `ChunkWatch`, `ResultStripes`, and the six choosers of a site | `ScatterGather.accept`, which takes each tile once, is unchanged. Frozen mergers are hedged as holders are. |
| 6. A stopping node drains, and a leader hands over. When all are cold, large jobs wait. | the node's start and stop, `WarmUp` | `restarted` gives 0.5 s, and no job fails while its holders are up. |

### Second owner: snapshots, cheap calls and hot work

| step | files | done when |
|---|---|---|
| 1. Have [the argument](quorum-reads.md) attacked, and decide its Q23. | that page | Each claim is upheld or mended. A model of seats and disks catches the planted bugs. |
| 2. Keep speculative work through unrelated commits. It needs no quorum read. | `SpeculativeStart`, `JobAdmission` | Scan calls do not rise with the rate of commits. |
| 3. Quorum reads. | `server/catalog`'s `peer` and `raft`, `JobAdmission`, `JobPlanner`, both clients | `leaderless` gives 0.5 s, and the fault tests of promise 2 pass. |
| 4. Calls of 0.2 ms, and tiles of 0.1 ms. Let one worker for each core load, scan and reply, with one timer for the node. | `ScanService`, `ProgressSigns`, `CpuScheduler` | The tests of fairness pass unchanged. |
| 5. Disposable copies of hot leaves, against splits by measured cost. Build both. This has the least evidence. | `HotTiles`, `SitePieces`, `HeavyPartners`; dealing by cost waits for the first owner's step 5 | `bench skew` gives 1.5. |

## Traps

- Several fault tests expect `retried_tasks > 0` because a node learns of a loss only from its own calls. A shared view will break that. Replace them with tests as strict, and have that checked.
- The Java and Python clients have their own failover. A client whose own node freezes waits over a second, whatever the nodes do, and that is in the p99 of `frozen`.
- Young nodes spend 39% of their time compiling, and a small job's cost falls fourfold in 150 s. Warm them before comparing.
