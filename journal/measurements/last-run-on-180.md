# The release on 180 machines

## The questions

They were written before the run. None shows on one machine.

1. With the faster scan, do the ten years take 15 s? Is Python now within 1.5 times the command?
2. Does the new placement of a split's children meet the target for skew, as its model says?
3. Do the changes made for [500 machines](a-thousand-machines.md) cost the mix anything here?
4. What do a site's users feel when it and two more voters are destroyed, and they move to other sites?

## The run

The machines were [as before](what-waits-on-180.md), and this time none was lost. One build did everything, without a restart: `4a944763`, with a mend to a client's error message.
Each figure is one run. The reference checked one to three jobs of each step, and seven for skew, and all were exact. Its check of the last mix had not ended when we stopped.

| step | measured |
|---|---|
| Founding | 22 s |
| Loading from all three sites at once | 934 s, of which the rain took 772 |
| The main job, first after the load and cold; then twice more | 21.3 s; 14.3 and 13.0 s. The middle one sent 752 MB between sites. |
| The same to a file, cold each time | 19.2, 18.1 and 18.8 s. The client used 28 s of its processors, half of that in the kernel. |
| From Python to a file, cold, with its start | 35.4 s, and 43 s of the client's processors. It was 45 s. |
| Three points' ten years, after the caches were dropped | 0.52, 0.65 and 0.40 s |

So the faster scan did not move the cold time, which is 5 s above the warm one. Python is at 1.9 times the command, where one machine had shown 1.15.

| the mix | small p50, s | small p99, s | large jobs an hour | million cells/s a core | median ingest, s | between sites |
|---|---|---|---|---|---|---|
| Its minutes 2 and 3 | 0.50 | 2.3 | 13,350 | 421 | 3.4 | 121 MB |
| 150 s more | 0.40 | 1.7 | 16,400 | 506 | 2.4 | 174 MB |

Nothing failed. The run before had 2.0 to 3.0 s and 426, but beside other work.

**Skew,** without the mix. There were 23 splits in 35 s, where there had been 97. The fullest node went from 5.0 to 1.53 times the median, and the busiest from 33 to 8.2. **The model was wrong about the busiest,** for which it gave 1.3.
One `radius` job has half of all the scanning time, and a thirteenth of its 3 s fell on one node. All 462 answers agreed, and no cell moved for a join.

**Faults under the mix.** One machine was destroyed, and the p99 of the next 30 s was 1.3 s. Then the rest of the third site and two more voters were, and that site's users moved by themselves.
The p99 of the next 30 s was 5.4 s, and the slowest small job took 7.0 s. No job or ingest failed, and jobs sent 83 MB between sites. Measured from outside, the median machine then used 83% of its core, and all its memory, page cache included.
The ten years then took 17.8 s on the 118 nodes that were left, and both variables of the result had the same bytes as before.
