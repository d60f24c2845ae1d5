# What the fixes of 0.4.0 cost

The fixes touched grids' extents, the binding of jobs and the catalog's log, so we looked for a gross loss of speed. None shows, but the runs are too short and too noisy to exclude a tenth.

`a0abe263` and `e6635f64` ran in turn, three times, on 32 EPYC cores of a virtual machine that ran nothing else, on a shared host:

```
./trixel bench --round-trip-ms 40,80,120 --wan-mbit 1000 --processors 7 --days 1 --repeats 21 --warm-up 10s --duration 15s --checks 3 --seed 9901
```

| | `a0abe263` | `e6635f64` |
|---|---|---|
| Main job alone, s | 0.097, 0.095, 0.105 | 0.083, 0.121, 0.098 |
| Small jobs' p50, s | 0.89, 0.74, 0.65 | 0.76, 0.77, 0.78 |
| Their slowest of 58, s | 20.4, 10.1, 12.4 | 13.7, 16.5, 26.6 |
| Large jobs, million cells/s a core | 88, 92, 78 | 108, 70, 78 |
| The mix's one ingest, s | 14.5, 9.7, 7.8 | 9.2, 8.1, 10.7 |
| The cores' wait for their host, s | 51, 15, 124 | 10, 125, 102 |

Nothing failed, and every checked bit agreed. The nodes were cold and oversubscribed, so these are no figures for the mix.
The slowest small job's median is a third higher, with overlapping ranges. Look at it again in a run of full length. Loads and the Python client were not compared.
