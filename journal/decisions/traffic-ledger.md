# Counting a job's bytes once

## The problem

Each byte was counted twice: as a difference that rode back on a reply, and in its sender's ledger. Differences were lost with broken calls, so receivers kept a third count, and the client took the larger of two sums.
A cached chunk had to hold back its cost until its last frame, or a second replay counted it again. Fetching a result in many calls would have made that worse.

## Options

| option | cost for a job without faults | verdict |
|---|---|---|
| Ask every node of the site at the end of each job | 59 more calls at a site of 60, even for a job of one tile | No. Calls already take a fifth of all processor time. |
| Ask only the nodes that took part, level by level | Twice the calls of a small job, and a round trip between sites if it was spread | No. |
| **Send the ledger's rows with the replies** | No call, and about 35 bytes a row | Chosen. |

These are counts from the design; only the last was built.

A row holds all that one node has sent for the job, with a revision. The later revision wins, so rows may come twice, late, or from a file. A tally moves the same rows.
A reply carries its sender's row and the rows of that call's callees. To send all known rows would have put 60 in every scan's reply.

A receiver's own count is gone: it has the last row of a sender that died. A scan's request to another site carries a row too, since a quantile's requests are large.
A node that restarts begins a new row, so its bytes from before and after add up, where the maximum used to lose the smaller part.

## What is left of the flags

One bit in a row says that a call was broken off, which tells the coordinator to ask for the missing rows. It no longer decides between two counts.

## Tallies that grew with the federation

A broken call cost a tally of the site, and a commit breaks the calls of every job that began speculatively, so 30% of tiny jobs took one. A client's retry tallied all nodes, even after a refusal.
Each sender tallied all nodes after every 9.5 MB that it sent between sites among 180 nodes, and after every 1.7 MB among 1,000.

- **A row names its broken calls**, up to 32, and the coordinator asks those callees alone. In the simulation such a job's busiest node makes 2, 8 and 9 calls among 18, 180 and 999 nodes, where a tally of the site takes 5, 59 and 332.
- **One bookkeeper for each job** takes the senders' rows and answers with the total, in one call. It tallies at first and every 5 s, so it may die or restart. From half the limit on, it tallies for every entry.
- **A resumed job's tally runs beside the job**, since the node that has just failed may keep it waiting for 2 s.

One idea failed on paper: to let each sender go on for its share of what is left of the limit. An old, large allowance is still valid after another node has used up the rest, so a job could reach twice its limit.

## Costs

- A row includes replies that its node has begun to send on other calls. If the node dies, those are counted though they may not all have crossed.
- A node keeps up to 8 kB for each job that it merged for, so a heap under 2 GiB now remembers fewer than 4,096 jobs, and at least 1,024.
- A second fetch of a job reports the bytes of both.

## Rolling upgrades

A new node marks each reply as having gaps, which makes an old coordinator take a tally. A new node takes one if a reply has no rows, and makes a row of an old node's report.
Until all nodes are new, the bytes of a node that dies during a job, and some retries, may be missing from the report.
