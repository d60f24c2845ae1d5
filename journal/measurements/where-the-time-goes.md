# Where the main job's time goes on 180 machines

## The questions

They were written before the run. One machine cannot answer them, since it has no cold disks, real links or unequal processors.

1. How far are the ten years from the least time that these machines could need?
2. When have half of the machines, nine in ten and the last finished each phase? Until then, do they compute, read or wait?
3. Are the last ones slower, or do they have more work?
4. The same for the mix, and for the mix at twice its load: what gives way first?

## The run

There were 3 sites of 60 virtual machines with one core and 4 GiB, and a driver of 8 cores at each. Sites were 40, 80 and 120 ms apart, on links of 1 Gbit/s. The nodes that we looked at had AVX2 only.
The build was `bec10f42`, before any of the new job path or row engine. [`fleet watch`](../../testing/bench/many-machines.md) recorded each machine ten times a second. No machine was lost.

The job is the mean and count of clear-sky rain by degree and day: 568 billion cells, 269 GB read, and a file of 3.8 GB. Each figure is one run. The reference checked 324 groups of the first,
and four files of that snapshot had the same bytes, one of them made after the mixes. Founding took 25 s, and loading 1,165 s.

## The table

Times count from the start of the command. A machine has finished a phase at 97% of what it did in the job.

| | cold, the fourth run after the load | cold, after nine minutes of mix | the limit |
|---|---|---|---|
| **The whole command** | **26.7 s** | **20.1 s** | **3.1 s** |
| Nodes begin: half; 90%; the last | 2.0; 2.1; 2.2 | 1.5; 1.5; 1.6 | |
| They have read | 21.1; 21.9; 23.2 | 13.5; 15.2; 16.2 | 0.8 |
| They have computed | 21.5; 22.6; 25.0 | 14.1; 15.9; 16.8 | 2.4 |
| They have sent | 21.5; 24.2; 25.7 | 14.8; 18.2; 19.7 | 3.1 |
| The long tail: computing; sending | 2.4; 1.5 | 0.9; 1.5 | |
| The client ends, after the last node has computed | 1.7 | 3.3 | |
| *A node's mean seconds until 90% have computed:* | *of 22.6* | *of 15.9* | |
| Scanning and merging | 3.4 | 3.3 | 1.6 |
| Loading pieces and serving calls, on virtual threads | 2.8 | 2.4 | 0.15 |
| Sockets | 0.8 | 0.8 | |
| Compiling | 0.9 | 0.3 | |
| The machine outside the node: its tunnel, its own agent and the kernel | 4.8 | 3.9 | |
| Taken by its host | 2.2 | 2.0 | |
| Waiting for the disk | 0.02 | 0.01 | |
| Waiting for others | 7.6 | 3.1 | |
| The client's processor: its own; the kernel's | 21; 25 | 21; 13 | 0.6 in the kernel |

The four rows of threads cover the whole timeline, so they add up to a little more than the node had used by then. The other cold runs took 28.8 s (the first, with no file), 25.8, 27.2, 21.7 and 25.4 s, and one without dropping the caches 22.5.

**The limit** is the slowest of four things that can overlap:

| | counted as | s |
|---|---|---|
| Links | 764 MB of result reach the client's site over two links of 125 MB/s. | 3.1 |
| Nodes' processors | 3.16 billion cells each, at the row prototype's 0.5 ns with AVX2, and 0.15 s for direct reads. A node gets about three quarters of its core. That 0.5 ns is from another machine. | 2.4 |
| The client's file | `dd` wrote 3.8 GB there with `O_DIRECT`. Through the page cache, with a sync, it took 7.6 s, nearly all in the kernel. | 2.3 |
| Disks | `dd` read 1.5 GB with `O_DIRECT` on all nodes at once; this is the median of 46. Through the page cache it took 1.6 s, and 0.74 s of the kernel for 0.15. | 0.8 |

So the job takes 6.5 to 8.6 times its limit.

**Why the last were last.** They were not slower: in both runs the last five took 28 to 43 ms for a fixed loop, and the median machine 35. Nor had they more to scan.
Nine of those ten were at the client's site, and eight of them relayed 54 to 67 MB of result, where the median node sent 23. They waited for the client.

## The mix

| | small p50; p99, s | million cells/s a core | of 40 s: scans; virtual threads; compilers; outside the node; host; idle |
|---|---|---|---|
| Minutes 3 and 4, while a profiler started on six nodes | 0.70; 6.9 | 259 | 9.2; 7.2; 4.2; 8.9; 4.3; 2.7 |
| Jobs and rates for twice the cores, without ingests | 0.47; 2.2 | 160, as reported for 360 cores, so 320 | 11.9; 8.5; 1.8; 9.5; 4.7; 0.3 |
| Warm, with no profiler | 0.38; 1.8 | 379 | not recorded |

Nothing failed, and the one to three jobs that the reference checked in each were exact. At twice the load nothing gave way but the large jobs' rate. The first row is spoiled by the profiler, though it may show again what a few slow nodes cost.
[An earlier run](last-run-on-180.md) had 506 for this 379, on other hosts and with no fixed loop, so the two cannot be compared.

## What follows

1. **A long job with a small result uses one site.** The same scan as one mean map took 40.4 s, twice as long, while 120 nodes idled: it is a single chunk. This is the worst case that we found.
2. **The client is on the critical path.** It ends 2 to 3 s after the nodes, which also idle a fifth to a third of the time. Its file alone takes 7.6 s through the page cache.
3. **Getting pieces to the scan costs nearly as much as the scan.** Asking for pages leads the profile of the virtual threads, and then headers, the index and bounds. Copying from mappings is another tenth of the scan.
4. **The scan takes 1.0 ns a cell,** twice the prototype's. Decoding bitmaps leads its profile.
5. **Nodes begin only after 1.5 to 2 s,** which is half of the limit. It was not divided between the client's start and planning.
6. There is little tail, and no waiting for disks. Hedging more would gain nothing here.
