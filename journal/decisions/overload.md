# Refusing overload at the door

## The problem

Each coordinator took 64 small jobs and queued 1,024, after it had parsed, planned and confirmed each. So 54 nodes held up to 59,000 jobs before they refused one.
At ten times their ceiling of 20 jobs a second they finished 2 to 4, jobs timed out, and the backlog lasted 95 s. A refused client moved to the next node every 0.2 s, and marked its job as resumed, which cost a tally of all nodes.

## Options for the node

| option | verdict |
|---|---|
| A lower fixed limit | A tiny job waits 0.15 s for the catalog, so 8 at once would hold one client to 53 a second on an idle federation. |
| Refuse when this node's timers are late | Large scans keep every core busy in normal work, and the bottleneck may be another node. |
| Refuse once the oldest job has waited long, as CoDel does | At ten times the ceiling, the first 2 s would let in 18 s of work. |
| **A limit that follows the jobs' times, and a refusal by the predicted wait** | Chosen. |

These are sums; only the last was built. The limit grows by one for each job that answers within a second while others wait, and shrinks by a tenth for each that does not.
The predicted wait counts only the jobs that a fair line would serve first, so the same rule refuses a script and admits everybody else.

## Options for the client

| option | verdict |
|---|---|
| Retry until the timeout | The backlog moves into the clients, and outlasts the load by the timeout. |
| Let retries wait behind new jobs | In a program with a fixed number of threads, the refused threads would starve while the others went round. |
| **A token bucket** | Chosen. A burst of 256 is retried, as many as one user could queue before. |

## Spreading clients

All users of a site share one list, so all called its first node. A client cannot tell the sites from the list. Shuffling it would send work to far sites, and a lone client should keep to the node that it names first.
So a ping's answer says how crowded the node is, and where it stands in its site. A client that finds it crowded asks two others, of six that it draws once, and takes the least crowded.

## Results

All are single runs of `./trixel bench overload` on a machine that other work kept busy, with nodes of one processor and 256 MiB, and an ingest each second. No answer was wrong, and no job failed except by a refusal.

| nodes | offered, a second | finished, a second | afterwards |
|---|---|---|---|
| 54, a minute after their start | 150 | 110 | |
| | 1,000 | 114 to 166. The median refusal took under 0.7 s. | The median wait was under 1 s after 10 to 15 s. |
| 18, warm | 300 | 300, with p99 0.4 s | |
| | 50 from 500 users, and 4,000 from one more | 50 and 1,020 to 1,220. The 500 waited 0.9 to 1.6 s at the median, and 14 of their 1,000 jobs were refused. | Normal within 10 s. |

In the second run the script shared its clients, and so its budget of retries, with the other users. The benchmark has since given it its own.
The gate, the budget and the cheaper tallies were not measured apart. The catalog's shared entries came between the two runs.

A comparison of the old and new versions on a quiet machine gave no figure. With 54 cold nodes and a peak of 5,000 a second, no run of either version ended within 30 s of its load, when it was stopped.
The cause is not known. The driver, which shares the nodes' cores, may have fallen behind.
