# One table of health for each site

## The problem

A node learned of a frozen neighbour only from its own calls, so each of a site's nodes paid for the discovery, and of a slow one it never learned.
Two of 24 nodes at a sixth of their speed cut large jobs from 3.0 to 1.3 a second. A prototype that was told their names got 3.6. Detection was what it lacked.

## What is shared

*Fitness* only orders the nodes of one site that could do the same work. So a wrong one costs some balance, and never an answer or a byte between sites.

| option | verdict |
|---|---|
| Let the news make a node *suspect*. | No. Suspicion means "I have no route to it". Repair, handoff and the choice of a site rest on it, and two nodes with [a lost route](lost-routes.md) would take a third's work to another site. |
| Heartbeats to a steward, which publishes the table. | No. Four beats a second from 333 nodes are half a core (estimated), and the steward is one more node to wait for. |
| SWIM's gossip, with incarnation numbers. | No. It needs rounds even when all is well, and about eight of them at 333 nodes. |
| **Report to one confirmer, which tells all. Each then pings the node itself.** | Chosen. A healthy site sends nothing. A verdict needs no lease and no refutation, since it ends at each node with that node's own ping. |

The confirmer is the silent node's successor in the site's list. If each reporter told the site itself, twenty jobs that meet a frozen node would cost twenty rounds.

## How a node is found slow

These were weighed by reasoning, and only the last was built.

| signal | against it |
|---|---|
| A merger's wait for each tile, over the scatter's median. | It includes the queue. A node with a hot tile would be shunned, its twin would become hot, and they would take turns. A shunned node gives no more samples. |
| The holder's time for each cell, compared within one scatter. | Sound, and it sees cold code. But someone must gather every merger's samples, and not only the bad ones, or two outliers among 333 would convict. |
| A fixed loop. | A short one misses a host that stops the machine now and then. A long one delays small jobs. |
| **The time for which jobs hold a core, over their processor time** (`CoreUse`). | It does not see cold code, a slower kind of processor, or stolen time that the guest's kernel does not account. Chosen, since it depends on neither job nor queue, and a spared node can measure it by spinning. |

A node compares itself with up to six neighbours, of which two must be at work. So on a machine that is slow for all, none is.

**Against flapping:** the median of five samples, three times the neighbours' to begin and twice to end, and a rest that doubles with each relapse.
In `SlownessJudgeTest` a node that wavers about the threshold changes once in an hour. One that is well only while it is spared is tried 12 times.

**The fifth** bounds verdicts only. That a node is warming up or stopping is its own word, and `test_warm_up.py` has two such nodes of three.

## On 180 machines

The nodes' logs showed that both verdicts are often given of healthy nodes.

- **Slow: 545 verdicts in nine minutes, of nine nodes in ten.** A scan on one core is held up by the node's own sockets and compilers, which come in bursts. Each trial then passed, and each relapse doubled the rest, up to 160 s.
  In a long job of that time, a sixth of the nodes were idle for a third of it. That the verdicts caused this is a guess.
  At 19 verdicts of 20 the process had had over 0.39 of its core in the seconds before, and at half of them over 0.57. A machine that is three times slower cannot give that. So a node is now slow only if its process gets under 0.4 of its cores.
  That rule was fitted to these logs, and has not run on those machines. A node that only compiles is no longer spared.
- **Silent: 300 to 750 verdicts a minute under load.** Two pings in turn do take 0.2 s at a busy core. Such a verdict ends with the next answer, but costs the site 120 calls, and has every scan at that node hedged outside the budget.
  We first left that alone, guessing that the hedges keep small jobs quick.
- **That was wrong: after all were restarted under the mix, hardly a job ended for ten minutes,** where 0.3.0 recovers in two. A site gave 60 verdicts in 10 s, about 640 scans waited at a node, and nodes stayed cold.
  Our reading is a loop: late pings bring verdicts, whose calls and hedges make more pings late. So every source of extra work now shrinks under saturation:

  | extra work | its bound |
  |---|---|
  | Verdicts of silence | None at a cold site. Each rests the whole site for 1, 2, 4 and up to 60 s (`VerdictBackoff`), so a saturated site gives one a minute. Meanwhile a node that really freezes is found by each caller alone. |
  | Hedges of large jobs | As in 0.3.0: for lateness or first-hand silence, and never for a shared verdict. |
  | The timer's hedges | One for 20 calls that were *answered*. It used to be earned by asking. |
  | Pings of late nodes | One for each late call of a small job. |
  | The timer's tick of 20 ms | Only in a scatter's first second. |

## Stopping

A stopping node tells its site, refuses clients' new jobs, hands the catalog's lead to a sound voter of its own site, and waits until it has no job's call, for 2 s at most.
It does not close its port first, as gRPC's graceful shutdown does: its callers' pings would fail, and they would give up the very calls that it is finishing.

## What it did not replace

The aim was to replace six judges of health. On reading, four of them answer other questions, and need evidence at first hand.

| | its question | |
|---|---|---|
| `WarmUpNotices`, and the avoided nodes of `OutstandingRequests` | Whom to ask last | Deleted. |
| `FailureDetector`, `Detours` | Do I have a route to it? | Kept. The table feeds the first. |
| `Witnesses` | Is this copy alive now, so that an acknowledgement may rest on it? | Kept. A shared or older verdict could lose data. |
| `AbsenceMonitor` | Has it been down for an hour? | Kept. It already goes by `FailureDetector`. |
| `LocalHealth` | Am I the slow one? | Kept. Clients and Raft use it too. |

The thresholds of 20 nodes in `GrpcNetwork` are gone: every site pings over the calls' socket, and bounds its long shots. `SparedVoters` goes by the voters' share of a site.
That of 256 nodes stays, since it is about the network, and would make every small federation wait 7.5 s for a node that it has not heard lately.

## Two tests that the change exposed

- `test_work_moves_to_the_site_peer_and_then_to_another_site` got no retried task. Its first job used to last until the frozen node was suspect. Now it ends sooner, and the pings of that node's neighbours found the next three deaths before any job did. The test now waits for the suspicion.
  Under a heavy load it then failed at its first job: the command took seconds to start, and a background call had told the site meanwhile. A client that is already connected now runs the job at once.
- The simulation's census failed with "no false start". One time in five its dice pinned the job to an old version, and any change of schedule throws them anew. It now reads the newest.

An independent reading found the wait and the census as strict as before.
