# One mechanism for a client's failover

## The problem

A download had two timers. A lost node restarted the timeout, once for each node listed. A long ingest was tried twice more after its timeout, so one with `--timeout 10s` ended 105 s after all sites were cut apart.
A short request had no timer at all while its node answered pings. Whether a node was cut off was found by reading the retention policy, which is a write to the catalog, at every node listed.

## The design

`NodePool` has the connections and chooses among them. `Remedy` is the table from an error to an action. `ProgressDeadline` is the only timer, and `NodeTry` ends a call by it.

The timer knows three states. *Progress* is getting further than any try before, and restarts it. *Work* is a sign from a node, or cells that are sent again, and stops it. All else is waiting.
Work that is lost with a node is excused once for each node or site. So a rolling restart that takes every coordinator in turn does not fail a long job, and a proxy that resets every call does not keep one alive.
After the timeout come 5 s of grace, in which only a try that was lost to a dead, frozen or cut-off node is made up for.

A ping's answer says whether the node knows a leader. A client that has waited for 2 s asks, and leaves a node that knows none if another does. If none does, an ingest's cells are not sent again.

## Options

| option | verdict |
|---|---|
| Count sending again as waiting | An ingest longer than its timeout could never fail over. |
| Count it as progress | That was B116: a request that always fails midway never ends. |
| Signs of progress for ingests, splits and widenings, and so one hard deadline for all | Not built. On a slow link an ingest's bytes wait in buffers for a minute, and the node has no evidence to send. Such calls trust their node's own limits, but end when it has had no catalog for the timeout. |
| Share the table with `ParcelReplicator` and `SiteRelay` | Dropped after reading them. They pass over a node for any error but a bad piece, even one that is final for a client. One table would need a second column for three comparisons. |

## Leaving a frozen node early

A call noticed a frozen node after 3.5 s. The search then took 0.6 s for each step down the list, and the next coordinator took 3.5 s more to notice the same node.
Now a node whose ping has waited for a second is *silent*. A client whose call is under 10 s old searches at once, in steps of 0.2 s, and leaves only if another node answers first. A merger hedges a silent holder's scans.

With 24 nodes, 20 tiny jobs and one ingest a second, the slowest job took 2.8 s after a node froze, 4.1 s after the leader's site froze, and 3.3 s after that site was killed. None failed.
That is one run on a shared machine, without large jobs. The three changes were not measured apart.

## Costs

- A request that fails over with little of its timeout left has less patience than before.
- `explain`, `submit` and `status` now end at their timeout, even if their node is still working.
- Older nodes do not say that they lack the catalog. A new client leaves such a node only when its call fails.
- A node that hears the leader, but cannot reach it, is not seen to be cut off. Its own limits end the call.

## What an independent check found

With ten frozen nodes listed first, on an overloaded machine, `result --timeout 10s` took 26 s. No live node had the catalog, so the search waited out every frozen node's ping, for up to 10 s.
The layout then counted as progress, and the node waited for the whole timeout. The search now settles for a lesser node 2.5 s after it has asked the last.
A layout is progress only if it confirms the job, and once a node has named an obstacle, time that was lost before its try comes off the grace.

## A late job moves to a neighbour

A job whose node froze still took over 2 s: 0.5 s until the ping, 1 s until that was silent, 0.2 s of search, a pause of 0.2 s, and up to 2 s while the next node's tally waited for the frozen one.

| option | verdict |
|---|---|
| Send the job to a second node too, and take the first to answer. | Not built. Two streams would feed one sink, and a job that is only slow would be computed twice, just when the site is busy. |
| Shorter times for all. | No. A cold command or a cold node often takes 0.3 s over a ping. |
| **Hedge the ping, by what this client has seen.** | Chosen. The longest wait for a first reply among its last eight jobs says when to ping, and how long the ping may take. It moves only within the site, only once in 2 s, and only if a neighbour answers first. |

A command has run no eight jobs, and keeps the old times, less the pause. The move is the one that a client makes from an overloaded node.

The resumed job's tally no longer waits for the last node if all others say that nothing has crossed between sites. A call between sites has two ends, so a frozen node cannot be the only one to know of it,
unless its request was never answered. With two nodes missing, or any crossing, it waits as before. The limit's own tallies are unchanged.
