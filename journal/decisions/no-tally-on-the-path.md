# A timer for small jobs, and no tally on their path

**This is written but not merged.** [The track's note](job-path-track.md) names its commits.

## The problem

A small job that asked a frozen holder waited twice. It hedged only once the holder had been silent, after about 1.5 s. Then it asked that same holder for its last byte counts, waited 2 s, tallied the site, and could wait 2 s more.
In a prototype, two of 24 nodes were frozen under ten small jobs a second:

| | p50, s | p99, s |
|---|---|---|
| No fault | 0.03 | 0.09 |
| 0.3.0 | 0.05 | 4.34 |
| A timer alone | 0.03 | 4.13 |
| No tally alone | 0.32 | 0.41 |
| Both | 0.12 | 0.17 |

## Whose counts may be skipped

| option | verdict |
|---|---|
| Skip the tally unless the coordinator has heard of bytes between sites, as the prototype did. | Not sound. A holder tells of its first crossing in a reply, and cancelling its call can drop that reply. It would also undo [B554](../bugs/b554-gateway-hop-not-counted.md) for every job. |
| An allowance between sites in each request. | Right, and the next step. It must be passed on to nested calls, a refused attempt must be asked again, and old nodes would ignore it. So it needs a format. |
| **Skip only a scan that cannot need another site** (`SelfContainedScans`), of a small job that has sent nothing between sites. | Chosen. The merger decides alone, so no message changes. |

A scan qualifies if it reads no stage, joins neither by trixel nor by bounds, and every partner's batch was stored with a halo that covers the join. That is worked out only after a call has broken.
The limit between sites is enforced at the sender, and is untouched.

**The cost.** `within_site` and `bytes_read` may lack an overtaken holder's last work. The list of what can cross is kept by hand.
Other small jobs still wait for the tally, as does any job whose merger or coordinator froze. The timer makes them hedge more often, so they will ask for counts more often too.

## The timer

A small job's scan is hedged within its site after 80 ms plus twice the median of the finished ones. `urgentIf` and the threshold of 20 tasks are gone. Large jobs keep the rule of the last tenth, which now begins at ten tasks.

- **The prototype's rule was wrong for small jobs that last long.** With nothing finished its timer is 80 ms, but a holder may send a partial only every 2 s. So every scan is done twice. Our first version added a share of the estimated cells, which is far too little for a costly join.
  We saw that by reading, after `test_a_submitted_job_that_fails_over_keeps_to_the_limit` had run for minutes on starved cores. How much of that time was the timer's is not known. Now the timer runs only once half have finished, or for a lone call.
- So a job that has over half of its calls at frozen nodes waits until they are silent, as before.
- **A lost hedge has its node pinged.** The call now ends before the connection would ping, so the prototype's jobs asked the frozen nodes for ever. That is its p50 of 0.12 s.
- A first try at another site gets 250 ms more, or work that was spread would always be done again at home.

## What was measured

**No gain is shown, and there may be a loss.** Four young one-processor nodes of one site shared three cores with their driver, on a machine whose load was over 100. Each variant is 0.3.0 with only these classes changed, and had one run of
`bench tail --sites 1 --nodes-per-site 4 --processors 1 --days 1 --resolution 1 --swath-km 100 --cores 9 --warm-up 0s --duration 20s --phases idle,light,frozen`, in the order of the rows.

| seconds: p50; p90; worst | `idle`, 18 jobs | `light`, 88 jobs | `frozen`, 93 jobs | of those, over 1 s |
|---|---|---|---|---|
| The timer alone | 1.8; 3.8; 4.0 | 2.5; 5.8; 8.1 | 0.49; 1.20; 3.4 | 13 |
| 0.3.0 | 2.2; 4.0; 4.7 | 0.87; 2.5; 4.6 | 0.33; 0.94; 3.4 | 9 |
| Both | 1.4; 2.9; 3.6 | 1.5; 3.7; 5.5 | 0.32; 0.83; 3.1 | 6 |
| No tally alone | 0.94; 2.4; 2.5 | 0.51; 1.3; 2.1 | 0.22; 0.58; 2.7 | 5 |

No job failed. Every job's count of cells was right, and nine jobs of each run were compared with the reference.

- Compiling outweighs the fault: each run is fastest in its last phase, with a node frozen. The `idle` column, in which nothing was overtaken, differs twofold.
- **Both runs with the timer are slower in `light`,** where the cores were saturated. That may be noise. It may also be hedges that lose, which no counter shows, and which `CpuScheduler.isOverloaded` does not stop, since it sees only the merger's own queue.
  Count all hedges, and try a budget for them, such as a twentieth of a node's calls. The half without the timer can be merged by itself.
- The worst job takes about 3 s in every variant. We did not find out why. A quarter of the clients begin at the frozen node, and no part of this helps them.

With both halves, `restarted`, `leaderless` and `slow` also ran once each, with no failure and no wrong answer. They had no control, so they show only that the phases work. In `slow`, beside 150 large jobs, small jobs waited for up to three minutes.

## Tests

`test_a_small_job_asks_nobody_for_the_counts_of_a_frozen_holder`, in `faults/test_lost_nodes.py`, fails on 0.3.0, and passes with the change. Ten schedules of the simulation pass. `ScatterGatherTest`, `StragglerDetectorTest` and `JobTrafficLedgerTest` have new cases.
Two cases of `StragglerDetectorTest` pinned the rules that were deleted, and were rewritten.

Before merging, run `test_lost_nodes.py`, `test_bytes_between_sites.py` and `test_partitions.py` whole, the whole simulation, and a federation of both releases. Five of those files' 15 earlier tests ran, on the first version, and passed.
`test_work_moves_to_the_site_peer_and_then_to_another_site` is the likeliest to break, since it needs a node not to have noticed a loss.
