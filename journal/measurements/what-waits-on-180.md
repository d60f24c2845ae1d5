# What waits on 180 machines

## The questions

They were written before the run. [The run before](ten-years-on-180.md) left them, and none of them shows with 54 nodes on one machine.

1. Do three atomic ingests at once, with as many lanes as a site has nodes, load the ten years in 20 minutes?
2. The main job takes 30 s while nothing is saturated, and retries 1,180 tasks. Why are they retried, and what does a chunk wait for?
3. Do the long series alone spoil the mix, and is it their reads or their processor time?
4. What do idle nodes wait for, minutes after all were restarted?

## The machines

They were as in the run before. Three were lost on the way, and one more was replaced. Their hosts took 5 to 25% of a busy core, and their tunnels about as much.
The build changed five times, mostly by several changes at once, so **no gain below is that of one change alone**. Each figure is one run. Every answer that was checked was exact,
but the reference checked only one to three jobs of each run.

## The benchmark was wrong

One of the three loads failed as `OVERLOADED`, and another sent exactly a link's 125 MB/s. We first blamed the client's choice of nodes. In fact each driver spread its users over *all* sites,
so two thirds of the loads, of the mix's ingests and of its results crossed the links. **That spoils the loads and the mix of the run before.** Drivers now keep to their own site.

With that, the rain took 776, 717 and 800 s, and the links were full. The mask took 68, 91 and 377 s. The third site had begun six minutes before the other two began again,
so its mask competed with their rain, and the three loads overlapped for only nine minutes.

## The main job

The disks were never the limit: all 180 at once read 1.1 GB/s each. The job is bound by the processors, and ends with [a tail](../decisions/hedging-the-tail.md). Retries are hedges that won.
Of a node's 9 s, scanning took 30%, loading pieces 24% (more than half of it the kernel's work for pages), compiling 13%, calls about 13% and the collector 7%.

| build | state | seconds, in order |
|---|---|---|
| `673f7d42` | After the load, the first run cold | 27.1, 19.9, 18.0; later 19.0 to a file, cold |
| With the tail hedged | After a mix | 17.7, 15.9, 12.9 |
| With reuse, but not using it | After a restart, with a node dead and one being refilled; to a file | 70.7, 26.4, 30.0, 24.9, and then falling over 15 runs from 20.1 to 14.8 |
| The same, using it | To a file | 25.5, 16.4, 14.3, 12.8, with 0, 49, 58 and 67% of the cells reused |
| The last | After a mix, with three nodes dead, the first listed among them; to a file | 19.0, 17.3, 15.4, 16.9 |

Where it does not say cold, the page caches held up to a quarter of a node's data. Reuse gained little, since a rerun gives a chunk to any site and a tile to either holder, and that build shared no summaries.
From Python the job took 44.7 s to a file, and 52 s of the client's processor. A point's ten years took 0.11 to 0.16 s. An empty node was refilled with 9.5 GB in under five minutes, beside jobs.

## The mix

Each cell has the three sites' figures.

| build | nodes | small p50, s | small p99, s | million cells/s a core | an hour's ingest, s |
|---|---|---|---|---|---|
| `673f7d42` | Warm | 0.6, 3.3, 0.9 | 2.6, 23, 11 | 284, 74, 140 | 14 to 20 |
| The same, without large jobs | Warm | 0.2, 0.3, 0.3 | 0.9, 0.9, 0.9 | | 6 to 9 |
| Fewer chunks under way; scans and compilers at nice 5 | Just restarted | It had not drained 130 s after its end, and was stopped. | | | 41 |
| The same | Warm | 0.6, 0.7, 0.9 | 4.0, 3.9, 12 | 355, 182, 147 | 7 to 13 |
| Voters spared; no tally after a hedge | Just restarted | Jobs took 10 to 15 s on average for all four minutes. It was stopped. | | | |
| Compilers 5 above, equal to, and 10 above other threads | 1 to 3 minutes after | 3.4, 2.0, 1.4 | 48, 33, 8.1 | 105, 71, 214 | 16 to 49 |
| Compilers 10 above; holders report their queues; a steady heap | 1 to 5 minutes after | 0.7, 0.8, 0.7 | 5.8, 12, 7.9 | 254, 304, 393 | 4 to 6 |

In the last run the p99 was 45 to 86 s in the first half minute, 6 to 10 s in the fourth, and 1.6 to 3.8 s from the seventh on. Nothing failed in a run that ended.

The series were not the cause, as we had guessed. They show it first, since they ask every node. What we found:

- **A few slow nodes had a thousand scans waiting**, while the median node had six. Every daily map kept dozens of chunks under way, and no merger knew of the others' requests.
- **A busy node that is cold can stay cold.** Seven minutes after the restart, voters' profiles were led by the interpreter and `CompilationPolicy::select_task`. A compiler at nice 5 gets
  little against a dozen runnable threads, its queue grows, and picking a task walks the whole queue. One voter's C1 had used 82 s, against the usual 10. The third site, which did best with its
  compilers first, was also the only one without a dead node.
- **The JVM discarded compiled code.** After ten minutes of the main job alone, a node's optimised code had shrunk from about 31 to 19 MB. `NmethodSweepActivity=0` stops that.
- **The collector took 5 to 12%.** A heap that had shrunk to 300 MB was marked all the time. With a steady heap and regions of 8 MB it took 2.5%. The serial collector took 2.8%, and was not kept, for its long pauses.
- **The scrub took 7%**, since it decodes every block. It now takes 0.7%.

At the end, scans had 33% of a node's time, loading and calls on virtual threads 32%, compiling still 16%, and sockets 11%.

## Restarting every node

All had caught up after 70, 59, 36 and 41 s in four restarts, where it had been five minutes. A registration that took over 3 s had been sent again for ever.

## The warm mix, faults and skew

These ran on the last build, with three or four nodes dead throughout.

| run | small p50, s | small p99, s | million cells/s a core | median ingest, s |
|---|---|---|---|---|
| Six minutes, beside the loads and jobs of `bench skew` | 0.4, 0.4, 0.5 | 3.0, 2.0, 2.4 | 379, 435, 463 | 2.3, 2.7, 3.7 |
| Three minutes, while its tiles split | 0.4, 0.5, 0.6 | 2.4, 2.2, 2.3 | 335, 424, 479 | 4.4, 4.0, 12 |

Nothing failed in either, and the first sent 331 MB between sites. `bench skew` turns compaction off while it runs.

**Faults.** In another run one node was cut off, which left the p99 of each 15 s at 1.4 to 2.4 s. Then the third site and two more voters were cut off for two minutes. At the other two sites the p99 was 6.8 and 9.5 s for jobs
begun in the 15 s before, 6.0 and 7.5 s in the 15 s after, and then 3.1 s. None of their jobs or ingests failed. The third driver's failed by the hundred, through our mistake: it still listed only its own site's nodes,
and was cut off from them. So moving a lost site's users elsewhere was not tried, and the two sites had only their own load.

**Skew.** `bench skew --scale 6` made 97 splits in 394 s. Its 1,897 answers all agreed, its seven jobs agreed with the reference, and no cell moved for a join. The fullest node went from 5.0 to 3.1 times the median, and the busiest
was then at 6.6 times. Both miss the target of 1.5. The data was only about 35 MB a node, and its largest tile was still 10 MB.

**Founding** on the final code waited, as it should, for a voter whose machine had been lost. No log said so. All nodes had caught up 26 s after that voter was started.

**A loss of power.** That federation was loaded with 180 days. Two minutes into the mix all 177 nodes lost power, and with it their unsynced writes, and were started again 3 s later.
With the clients still calling, nodes joined 25 to 133 s after that, which is far slower than a quiet restart. 105 jobs ended with an error, most often after their minute without data.
Small jobs' median was back at 1 s after three minutes. All 54 hourly ingests were acknowledged and are in the catalog, but those begun after the loss took two to three minutes each.
A scan of the 47 hours of rain that had come by then read every cell.
