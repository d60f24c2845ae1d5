# The new job path on 180 machines

## The questions

They were written before the run. [The run before](where-the-time-goes.md) had none of the new job path, and no faults. Local nodes share their processors, so they cannot answer these.

1. Do combiners spread a mean map over all sites, and do the smaller results shorten the ten years, by the command and from Python?
2. Does the table of health stay calm among sixty unequal machines a site, and does the timer shorten the mix's p99?
3. What is that p99 after a node dies, after a site and two nodes do, and after all restart? Where does its time go?
4. How uneven is the work under skew?

## The run

The machines were [as before](where-the-time-goes.md#the-run), on other hosts. A busy node's process got about half of its core. Its host took 14%, and the machine's own tunnel, agent and kernel the rest.
Founding took 25 s, and loading 1,090 s. The first mix collapsed, so we kept the machines for 100 minutes, and ran four builds on the same data. Each figure is one run.
Every job's cells were counted, the reference checked one to three jobs of most steps, and none was wrong.

| build | |
|---|---|
| Control | `bec10f42`, with the job path of 0.3.0 |
| First | `6bcf0dcc`, with the timer, the table of health and combiners |
| Bounded | That, with [bounds on verdicts and hedges](../decisions/site-health.md#on-180-machines), large jobs held at a cold site, no shared lock in the timer, direct reads and the client's drop-behind |
| Paced | That, with fewer signs of progress from a long queue, and a slow start for held jobs. **This is the product's job path.** |

The last two also had lending of hot tiles, which is not in the product.

## The mix, straight after all nodes restart

Small jobs' p50 and p99 in seconds, by the minute in which they began.

| build | minute 1 | 2 | 3 | 4 | 5 | large jobs, million cells/s a core | failed |
|---|---|---|---|---|---|---|---|
| Control | 8.7; 92 | 1.9; 40 | 0.93; 7.6 | 0.81; 6.6 | 0.79; 6.7 | about 250 | 3 |
| First | \* | | | | | next to none | not known |
| Bounded | 8.8; 87 | 3.5; 92 | 1.8; 69 | 1.2; 33 | 0.82; 11 | about 235 | 0 |
| Paced | 10; 81 | 2.1; 44 | 1.4; 21 | 1.1; 9.3 | 0.97; 6.6 | about 270 | 0 until the next step began |

\* It finished almost no job in ten minutes, and we stopped its clients. The large jobs' rate is that of the jobs that ended in minutes 4 and 5.

**The paced build is no better than the control, and recovers about a minute later.** So the new job path has cost much, and gained nothing under this mix on these machines.

The target for the second minute is 2 s. An earlier run of the control's job path had 6 to 14, so **these hosts are much the harder case,** and only the rows above can be compared.

### The collapse

The first build also collapsed with no restart: minutes after the load, its mix had a p50 of 5.4 s and a p99 of 130, at 96 million cells a second and core. In four minutes it gave 2,186 verdicts of silence and 343 of slowness.

1. On a saturated core a ping often takes over 200 ms. Each late scan sent one, and each verdict cost the site a round of calls.
2. A verdict hedged every scan at that node, large jobs' too, with no budget. The twin then fell silent in its turn.
3. About 640 scans waited at each node. Each sent a sign of progress every second, and a packet is dear on these machines.
4. Those threads outrank large scans, which got no time at all on a quarter of one site's nodes when we sampled the bounded build. So the queues stayed.

To find the part at fault, we switched parts off in the running nodes. With no verdicts and no 20 ms tick, the same build recovered from cold code: its p99 was 22, 6.4 and 5.4 s in its first three minutes.
Switched on again one by one, once the nodes were warm, **no part alone brought the collapse back** within a minute: the p99 stayed between 3.6 and 5.4 s. So it needs a push, such as cold code, and then sustains itself.

The bounds ended the standstill, but held jobs were then released as a herd. A job's window opens fully while its node has counted few large jobs, and none had been counted yet. The slow start and the pacing of signs came together, so their gains are not known apart.
Thread dumps also showed about 70 threads a node behind the timer's monitor, and as many behind the scheduler's. Both are now read without a lock. A dump is not atomic, so that may have mattered less than it seemed.

**Wrong guesses.** We first thought that switching verdicts off would end a collapse that had begun. It did not within a minute; the clients had to stop. We also took the paced build's figures for a large regression, until the control ran.

### What is left

- **A cold node cannot serve the small jobs alone.** In its first 150 s one spent 41 s compiling, 26 on virtual threads, 13 on sockets and 8 scanning. Holding large jobs back cannot mend that.
- **The catalog's leader saturates.** At twice the large jobs it did not answer for 6 to 8 s, four times in 80 s, and no job could begin meanwhile. It records every job, and also scans and relays. [Quorum reads](../decisions/quorum-reads.md) would take the records off a job's path.
- **Ingests queue** behind each other after a restart, to a median wait of 150 s, and in the control of 210.

## Faults: this step was spoiled

The mix before it was still draining its ingests, and kept its large jobs running, so two sites had twice their large jobs. We then cut off one node, and 45 s later a site and a second node, until the mix had ended.
The p99 was 38 s away from the faults, and 120 s after each. **Twelve jobs and ingests of the two mixes failed,** each with a clear error, and some had been stuck since before the first cut. So jobs can still fail while their holders are up.
The federation was fully replicated again within 150 s of the end. The targets for faults are not measured.

## The ten years, cold

| seconds | first build | bounded | target |
|---|---|---|---|
| The command, to a file | 17.7 | 18.0 and 18.4 | 12 |
| Python, to a file | 19.5 | 19.4 | 15 |
| One mean map, which took 40 s on one site | 16.8 | 15.6 | |

The bounded build's first run took 66 s, while its mix still drained. That shifted the later runs against the dropping of caches, so they may have found some data cached. **Direct reads and drop-behind show no gain here:** this driver had pages to spare, and the nodes wait for each other.

| the first build, to a file | half | 90% | the last | the limit |
|---|---|---|---|---|
| Nodes begin | 1.5 | 1.6 | 3.7 | |
| They have read | 13.9 | 14.7 | 15.9 | 0.8 |
| They have computed | 14.4 | 15.2 | 17.4 | 2.4 |
| They have sent | 15.4 | 16.3 | 17.2 | 3.1 |

That is 5.7 times [the limit](where-the-time-goes.md#the-table), with a tail of 2.2 s. Of the first 15.2 s, a node computed for 6.5, of which 2.5 were scans. Its machine took 3.6 more, its host 1.5, and it waited 3.5 for others and none for the disk.
The last nodes were no slower at a fixed loop, and had no more to read. In the mean map the nodes waited for 8.9 s of 16.2, probably since each wave ends with its slowest slice.

What stands in the way of 12 s is the 10 s of each machine's processor. Only a quarter of that is the scan, and most of the rest grows with the calls. On four local nodes, [chunks four times as long](../decisions/direct-reads.md#what-is-next) halved that part.

## Skew

With the paced build, 32 splits took the busiest node from 38 to 4.2 times the median, and the fullest from 5.0 to 2.0. All 553 answers agreed. No cell moved within a site while it was measured, so we cannot say that lending had a part in it. The target is 1.5, and 0.3.0 had 8.2 and 1.53.
