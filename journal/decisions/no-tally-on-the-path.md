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
  We saw that by reading, after `test_a_submitted_job_that_fails_over_keeps_to_the_limit` had run for minutes on starved cores. It passed, and how much of that time was the timer's is not known. Now the timer runs only once half have finished, or for a lone call.
- So a job that has over half of its calls at frozen nodes waits until they are silent, as before.
- **A lost hedge has its node pinged.** The call now ends before the connection would ping, so the prototype's jobs asked the frozen nodes for ever. That is its p50 of 0.12 s.
- A first try at another site gets 250 ms more, or work that was spread would always be done again at home.

