# Long chunks and quorum reads on 180 machines

## The questions

They were written before the run. [The run before](faults-on-180.md) spoiled its faults, and had neither long chunks nor quorum reads.

1. Do long chunks shorten the ten years, by the command and from Python, and is their answer exact?
2. What is the mix's p99 on warm nodes, after a node dies, and after a site and two nodes do?
3. What is it in the second minute after all restart, and does any job fail?

## The run

It ran commit `1ad5a4846` on machines [as before](where-the-time-goes.md#the-run), with no control. They were slow again: [the fixed loop](half-as-much.md#where-the-rest-goes) took 31 to 33 ms, where 57 others had taken 22. Loading took 1,159 s. Each figure is one run.

## The ten years, cold

| seconds | this run | [the run before](faults-on-180.md#the-ten-years-cold) | target |
|---|---|---|---|
| The command, to a file | 19.0 and 16.9 | 17.7 to 18.4 | 12 |
| Python, to a file, with its start | 19.8 | 19.4 | 15 |
| The very first job after the load, and the next | 29.6 and 17.3 | | |

**Long chunks did not shorten a lone job.** The reference agreed with 648 groups of the last two, and the command's two files were the same to the byte.

In the run of 19.0 s, half of the nodes had read their data after 10.5 s, where they had taken 13.9, but the last took 17.8. A node computed for 6.5 s, as before: 3.2 in scans, 2.3 in calls and 1.0 in its compilers.
The two busiest of the last five nodes had slow hosts (37 and 41 ms), computed for 10.4 s and hardly waited. The median node waited for 7.9 s. So the job ends with its slowest machines, and fewer, longer chunks leave less to move away from them.
The leader read 28 MB where the others read 1,530, so it was spared.

## The mix, straight after all nodes restart

| minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Small jobs' p50; p99, s | 2.4; 35 | 0.71; 6.1 | 0.48; 8.0 | 0.42; 3.7 | 0.37; 2.9 |
| The same in the run before | 10; 81 | 2.1; 44 | 1.4; 21 | 1.1; 9.3 | 0.97; 6.6 |
| Large jobs, million cells/s a core | 101 | 186 | 311 | 322 | 319 |
| The median ingest, s | 23 | 6.9 | 5.3 | 4.5 | 3.5 |

The mix began once all nodes were up and caught up, 58 s after their start. The rate counts only jobs that ended before the mix did, so it is too low. The run before had about 270 by that method, and its ingests waited 150 s.

## Faults

The same mix ran on. In its sixth minute the machine of `a-14` vanished by itself; we do not know whether it was taken back or ran out of memory. We then killed a second node of that site, and a minute later all of site c and a node of b.

| small jobs in the 30 s after | p50, s | p99 | target for the p99 |
|---|---|---|---|
| The second node | 0.8 | 8.9 | 1 |
| A site and a third node | 1.9 | 24 | 3 |

**No job or ingest failed, of 11,400, through the restart and all these faults.** The third site's clients went on at the other two, which then had half as much load again.
Every job's cells were counted, the reference checked three, and none was wrong.

## Skew

The killed nodes were started again, and one machine stayed lost. 25 splits took the busiest node from 42 to 3.9 times the median, and the fullest from 5.0 to 2.3. All 406 answers agreed, and the reference checked seven.
This build lends no hot tiles, so the 4.2 of the run before owed nothing to lending. The target is 1.5.
