# A timer for small jobs, and no tally on their path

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
| Skip only a scan that cannot need another site, by a list of what can. | Built, in the commit "Hedge a small job's scans by a timer, and wait for no loser's counts", and it passed its fault tests. But the list was kept by hand, and it did nothing for a frozen merger. |
| An allowance of bytes in each request, and a refused attempt is asked again with more. | The refusal comes from deep within a fetch of halos, after some tiles have been answered. Each caller would need a new kind of retry. Not built. |
| **An attempt asks its caller before its first byte between sites** (`Allowance`). | Chosen. The caller asks its own caller first, and grants only while it still waits for the attempt. Nothing is repeated, and the first crossing costs one round trip within the site for each level. |

The check is in `JobTrafficCounter`, through which every message of a job leaves, so there is no list. Any call that takes no attempt's number counts as a crossing. An earlier release would ignore the number, so this begins with format 9.

**The cost.** `within_site` and `bytes_read` may lack an overtaken node's last work, in jobs of any size.

**`FinalTally` stays.** The allowance is leave to cross, and no number of bytes, so the limit is still kept by the bookkeeper. A resumed job's first coordinator took its grants with it, and a striped result has many coordinators.
Only a tally finds their counts. Charging an unheard attempt its whole allowance would do without one, but `cross_site` would then be a bound, and the tests hold it to what the links carried.
So a job that has crossed, or whose coordinator froze, may still wait 2 s for a frozen node.

## The timer

A small job's scan is hedged within its site after 80 ms plus twice the median of the finished ones. `urgentIf` and the threshold of 20 tasks are gone. Large jobs keep the rule of the last tenth, which now begins at ten tasks.

- **The prototype's rule was wrong for small jobs that last long.** With nothing finished its timer is 80 ms, but a holder may send a partial only every 2 s. So every scan is done twice. Our first version added a share of the estimated cells, which is far too little for a costly join.
  We saw that by reading, after `test_a_submitted_job_that_fails_over_keeps_to_the_limit` had run for minutes on starved cores. How much of that time was the timer's is not known. Now the timer runs only once half have finished, or for a lone call.
- So a job that has over half of its calls at frozen nodes waits until they are [down](site-health.md).
- **A late node is pinged.** The call now ends before the connection would ping, so the prototype's jobs asked the frozen nodes for ever. That is its p50 of 0.12 s.
- **The timer has a budget:** one hedge for 20 calls, with ten saved up. That bounds what it can cost at saturation to about 5% more calls. What it does cost there was not measured. A node that is down is hedged without the budget.
- A first try at another site gets 250 ms more, or work that was spread would always be done again at home.

## The first trial, without a budget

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
- **Both runs with the timer are slower in `light`,** where the cores were saturated. That may be noise. It may also be hedges that lose, which no counter shows, and which `CpuScheduler.isOverloaded` does not stop, since it sees only the merger's own queue. Hence the budget.
- The worst job takes about 3 s in every variant. We did not find out why. A quarter of the clients begin at the frozen node, and no part of this helps them.

Later figures are in [the track's note](job-path-track.md).
