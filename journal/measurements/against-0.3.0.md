# Against release 0.3.0, on one machine

`a0abe263` and `389b76ef` ran in turn, three times each, on a virtual machine with 32 EPYC cores that ran nothing else.

```
./trixel bench --round-trip-ms 40,80,120 --wan-mbit 1000 --days 4 --warm-up 40s --duration 60s --repeats 15 --checks 3 --seed 7311
```

Nothing failed. Every job's cells were counted, and the reference agreed with three jobs of each run. The runs are in their order.

| | 0.3.0 | new |
|---|---|---|
| The main job alone, s | 0.198, 0.154, 0.141 | 0.171, 0.157, 0.147 |
| The mix's large jobs, million cells/s a core | 421, 658, 576 | 562, 694, 636 |
| Its small jobs' p50, s | 0.308, 0.236, 0.241 | 0.220, 0.233, 0.240 |
| Their p99, s | 0.78, 0.55, 0.68 | 0.69, 0.54, 0.67 |
| Its slowest ingest, s | 7.0, 4.8, 6.2 | 5.7, 4.8, 5.6 |
| Its jobs' bytes between sites, MB | 21, 33, 52 | 9.3, 4.1, 3.1 |
| Loading the rain, s | 20.7, 18.2, 13.8 | 17.1, 15.6, 14.4 |
| Seconds that the machine's cores waited for its host | 600, 14, 34 | 89, 9, 10 |

The first pair was disturbed by the host, and 0.3.0 more so. **Only the bytes between sites differ by more than the old release's range.** The large jobs were 5 and 10% quicker in the two quiet pairs, which three runs cannot tell from noise.

## With quorum reads and long chunks

`a0abe263` and `5868cea1f` ran the same command in turn, three times each, on such a machine (EPYC of family 25, AVX2, so 256-bit vectors).
Nothing failed. The cells of every job were counted (3,398 to 3,863 a run), and the reference agreed with every bit of 37 to 63 groups of three jobs of each run.

| | 0.3.0 | new |
|---|---|---|
| The main job alone, s | 0.136, 0.139, 0.140 | 0.149, 0.139, 0.141 |
| The mix's large jobs, million cells/s a core | 643, 639, 720 | 626, 653, 637 |
| Its small jobs' p50, s | 0.237, 0.246, 0.247 | **0.111, 0.110, 0.108** |
| Their p99, of 248 jobs, s | 0.598, 0.603, 0.628 | **0.521, 0.507, 0.518** |
| The slowest of 30 swath jobs by `nearest`, s | 0.62, 0.60, 0.66 | 0.73, 0.76, 0.64 |
| Its slowest ingest, s | 5.7, 5.1, 6.8 | 7.7, 5.0, 5.7 |
| Its jobs' bytes between sites, MB | 1.0, 0, 29 | 6.2, 4.1, 0 |
| Loading the rain, s | 19.3, 14.2, 17.1 | 17.9, 17.4, 17.1 |
| The same, million cells/s a client core | 83, 93, 99 | 83, 92, 98 |
| Loading all five datasets, s | 52.6, 45.6, 47.5 | 50.1, 47.6, 47.0 |
| Seconds that the machine's cores waited for its host | 15, 14, 1 | 9, 4, 8 |

**The small jobs' median wait fell by 55%, and their p99 by 14%.** They go through the Java client's `run`, which a [quorum read](../decisions/quorum-reads.md) serves.

Nothing else gained. The main job's median is 1.4% slower and the large jobs' 0.9%. Each is just outside the old release's range, and the two ranges overlap.
The slowest job by `nearest` was slower in two runs of three. We did not look into why.

The archive cuts every job to 6.2e8 cells, which is below the size at which [long chunks](../decisions/long-chunks.md) begin. So these runs say nothing about them.
The bytes between sites were no lower this time, so the difference in the first table did not repeat.
