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
