# A thousand machines

## The questions

They were written before the run. One machine holds 54 real nodes at most, and the simulation counts calls but not what they cost.

1. Are 987 real nodes founded, and how soon? 999 stand-ins are, but only on a quiet machine.
2. Does an idle node still use under 3% of a core?
3. With a day of data for each node, and the mix scaled by the cores, does each node do 80% of what it does among 57, and is the small jobs' p99 under 1 s?
4. What do jobs and ingests feel when a tenth of one site is killed?

The 60 machines go first. They give the figure to compare with, and try the scripts at a fifteenth of the cost.

## The machines

**No more than 500 could be had,** so the large run had 492 nodes and six drivers, and the small one 57 and three. Nodes had one core and 4 GiB, and drivers six cores. The sites were 40, 80 and 120 ms apart,
and the links had no cap. Each node held 0.5 GB, so the data was in memory. Among over 256 of these machines, a packet is delayed if its sender has not used that path for 30 s. Their speeds differ up to twofold.

The large run used three builds. The *first* is the small run's too. The *second* and *third* have the changes below, and also a scan that is up to 1.2 times as fast, so **no gain here is that of one change alone**.
Each figure is one run. Every job's count of cells was checked, and the reference checked one job for each driver. Some checks had not ended when we moved on, and the process of one was killed. None that ended found a wrong answer.

| | 57 nodes | 492 nodes | target |
|---|---|---|---|
| Founding, until all are up and caught up | 16 s | 30 s | |
| An idle node, half a minute later: the median; the busiest | 2.3%; 7% | 2.1%; 11% | 3% |
| Loading | 134 s | 189 s | |
| Restarting all at once (third build) | | 45 s | |
| The main job alone on all 492 days, 7.7e10 cells (third build) | | 4.7, 3.7, 4.1 s | |

| the mix | nodes | build | million cells/s a core | small p50, s | small p99, s | median ingest, s | failed |
|---|---|---|---|---|---|---|---|
| Straight after the load | 57 | first | 750 | 0.27 | 1.9 | 3.1 | 0 |
| | 492 | first | 343 | 0.97 | 9.5 | 103 | 13 |
| Half a minute after a restart | 492 | second | 244 | 0.80 | 13.9 | 30 | 3 |
| | 492 | third | 275 | 0.71 | 9.5 | 11 | 6 |
| Warm | 57 | first | 936 | 0.25 | 0.96 | 2.2 | 0 |
| | 492 | second | 450 | 0.44 | 2.3 | 3.1 | 0 |
| Warm, but two machines had just been lost | 490 | third | 402 | 0.47 | 6.6 | 5.4 | 1 |
| A tenth of one site killed, a voter among them | 57 | first | 823 | 0.26 | 0.87 | 2.3 | 0 |
| | 492 | second | 411 | 0.50 | 6.1 | 3.7 | 0 |
| | 490 | third | 383 | 0.4 to 0.5 | 1.5 to 7.6, by driver | 2.2 to 3.9 | 0 |

Small jobs arrived at 55 a second, so the first run had about 10,000 jobs with its warm-up, and the two after restarts about 8,000 each. An ingest's time counts from when it was due, so a slow one delays the next. In the 30 s after the second build's kill, the p99 was 7.0 s.

**A node does 43 to 48% of what it does among 57, where the target is 80%, and the p99 misses its target too.** The third build's warm run was worse than the second's. It had the lost machines, and 10 s of rest
after the cold run where the other had up to two minutes. We did not show that those are the whole cause.

## Where the other half goes

| share of a warm node's samples, first build | 57 nodes, one node | 492 nodes, the mean of 82, with few ingests |
|---|---|---|
| Scanning | 66% | 57% |
| Calls, planning and opening pieces | 26% | 33% |
| The node's process, as a share of its core | 76% | 63% |

A bucket has 128 tiles, so a call for a daily map brings a node seven tiles among 19, and one among 164. A series over the whole archive asks 123 nodes where it asked 15 at most, and each plans the job.
So the work for each node is not quite the same. The median node was idle for a seventh of the time while a fifth of its site was saturated: a chunk ends with its slowest holder.

## What broke

**Half of the nodes stopped at a restart.** The leader merges up to 128 registrations into one entry, but that entry was held to the 4 KiB of a single small command. One of 4.8 kB was refused, and each node in it took the refusal as final.
255 of the 492 stopped. It takes about 60 starts within one tick, which 180 machines had never reached. Each registration is now checked alone, and the next restart lost no node.

**A slow node kept itself overloaded with handshakes.** About seven machines, mostly the same ones in each run, fell so far behind while they compiled that all their pings timed out.
They then took both other sites for dead. With no gateway left they called each of 328 nodes directly, gave each handshake 12 s, and began it again. Their sockets grew by 55 a second for as long as the load lasted.

| change | what we saw |
|---|---|
| Within a site of over 20 nodes, pings use the calls' socket | The median node's sockets fell from 740 to 390. We had taken this for the whole cause, and it was not. |
| At most four calls at once go to nodes of large sites that seem dead. A node that hears 20 neighbours late gives a handshake 36 s. | The most sockets on any node fell from 8,172 to 815. |

Those machines still fall behind when they are cold. The failed jobs that we read had all waited a minute for tiles whose holders were up.

**An ingest waited 10 to 20 s for its witnesses.** A head of the tree of pings that is overloaded still passes an answer on now and then, so it was never bypassed. Now a branch that lacks three answers after a second is asked again without its head,
and a commit leaves out the last fiftieth of the nodes if the copy rule holds without them. That stage then took 1 to 2 s in most of the slow ingests. The copies still wait for the slowest holder.

Two more changes went in with those, and were not measured apart: a site of 100 nodes or more spares its voters large scans too, and a small job at a site of 20 or more hedges even if it has few tasks.

**After the kill, a sixth of that site's small jobs took 5 to 7 s, for 40 s.** Nearly all of those had retried a task. Each node finds each dead neighbour for itself, and a retry makes the job tally its bytes at every node, which waits up to 6 s for the slowest.
That fits the times, but only 3 of 36 calls in a sample of thread dumps were in a tally. We left it, since a shorter tally would weaken the count of bytes between sites.
