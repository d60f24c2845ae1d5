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
