# Founding a federation of 1,000 nodes

## The problem

999 nodes could not be founded, and 180 real machines took 95 s. Every waiting node polled the first node five times a second, and each answer listed all members: 58 kB. That node asked all the others in turn.
Its handshakes missed their limit, and began again. Afterwards each node shook hands with all 15 voters, at its start and whenever it lost its leader. A handshake takes a new process on one core about 10 ms.

## What changed

The counts are for 999 nodes, and come from the code. The changes were timed only together.

| change | before | after |
|---|---|---|
| The members travel as a hash, unless they differ | 58 kB an answer | Under 1 kB |
| In a federation of over 30, a node without a seat polls its own voter, once a second | 5,000 calls a second at the first node | 66 at each voter |
| The bootstrap node takes the voters' word for the nodes that are blank (`BlankCallers`) | 998 handshakes | 14, and those of nodes that have called no voter |
| A starting node asks two voters at hand and one elsewhere, and one more for each that is late | 985 handshakes at each voter | About 200 |
| A learner waits at its voter during an election | 985 callers at each voter | Its own 66, and 130 more if that takes over 2 s |
| Members are found by name and site in an index | 1,000 steps a call | One |

**The founding is as safe as it was.** The bootstrap node must hear from every node that is up, since any one may have a catalog or pieces. A node calls itself blank only if it has no bootstrap, no entry and no pieces,
which is all that its own answer would have said. The word of a voter holds for 5 s. All other nodes are still asked before a founding (`CrowdTest.oneLearnerWithPiecesPreventsAFounding`).

**Three voters, and not one.** A node that has been away may not know that a voter was removed, and learns that from the others' answers. In a large federation it is now misled only if the three that it hears have all been removed
and still run. Before, all the others had to be silent too.

| option | verdict |
|---|---|
| Only back off, and keep the first node as everyone's contact | Argued. It still has 2,000 handshakes, or 20 s of its core. |
| Found once the voters alone have answered | It would found a second catalog if the seats had passed to other nodes. |
| Ask all voters if one of the three is late | Written first, and replaced. Voters are late because of handshakes, and this adds to those. |

## Measurements

| | before | after |
|---|---|---|
| 180 one-core machines, from the start until `fully_replicated`, one run each | 95 s | 47 s |
| An idle node there | 6% of a core | 1.4% |
| 180 real catalogs on ten busy cores (`LargeFoundingTest`), from the last voter's start until all are ready | not run | 38 s |
| 999 on a shared machine, twice, at load averages of 200 to 300 | Not founded in 180 s, with stand-ins that only polled | **The first node was not ready in 90 s, in either run** |

The first two rows include all else that changed between those releases.

**The target of 30 s for 999 nodes is missed.** In the first run Ratis had started on the voters, so the bootstrap had been made. But the 15 voters had 2.4 cores between them, and most learners were queued on one lock of their shared process:
gRPC looks for optional classes whenever it builds a channel. In an earlier run the bootstrap node heard of all 999 by the last voter's first answer. The benchmark has yet to run on an idle machine.

One way to a collapse remains, and may be the cause. A starting node that gets fewer than three answers in five tries still asks all its contacts, which adds handshakes to voters that may only be late.

## What went wrong

We first ran 999 real catalogs in one process, and they were not ready in four tries. We took that for a congestive collapse, and added the backoff between a waiting node's calls to strangers (`StrangerBackoff`).
The last try had a log, which showed that the process had reached its limit of 20,000 open files. The backoff stays, but no run has shown that it is needed.

## What still grows

- Every node applies every registration, though [they now share entries](restarting-all.md).
- A site without seats follows the log across the link, once for each of its nodes.
- A recovery asks every node, as it must.
