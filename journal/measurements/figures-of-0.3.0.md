# The figures of release 0.3.0

This was the manual's page on performance. Its figures that no other page has are kept here.
## Against earlier versions

Three commits ran in turn, three times each, on a quiet virtual machine with 32 EPYC cores and no AVX-512. They had four days of data, and reused nothing.
Each cell has the median and the range. The three sites have five nodes each, which share those cores.

| | the baseline, `c0185cc` | the last release, `517434b7` | 0.2.0, `4a944763` |
|---|---|---|---|
| The main job, 622 million cells, on one node of 8 cores, s | 0.24 (0.23 to 0.26) | 0.131 (0.125 to 0.135) | 0.084 (0.078 to 0.091) |
| The same on three sites, s | 0.22 (0.20 to 0.34) | 0.119 (0.108 to 0.153) | 0.095 (0.094 to 0.108) |
| The mix's large jobs, million cells a second for each core | 152 (128 to 155) | 331 (283 to 366) | 499 (483 to 521) |
| Its small jobs' median, s | 0.58 (0.52 to 0.62) | 0.29 (0.28 to 0.32) | **0.35** (0.33 to 0.40) |
| Their 99th percentile, s | 4.8 (3.9 to 19) | 1.4 (1.2 to 3.1) | **1.9** (1.4 to 3.4) |
| The slower of its two ingests, s | 3.0 (2.9 to 11) | 17 (14 to 19) | **11** (11 to 12) |
| Loading the rain into one new node, s | 4.7 (4.5 to 4.7) | 7.6 (7.6 to 8.4) | **6.9** (6.3 to 8.3) |
| Loading it into three new sites, s | 8.6 (8.6 to 11.7) | 11.7 (11.5 to 14.1) | **18.0** (17.5 to 18.3) |

**The bold figures are worse than an earlier version's.** The mix also misses its targets here, which are 1 s for the 99th percentile and 3 s for an ingest.
[The runs' page](three-commits.md) has the commands and every run.

## Against other tools

Trixel's one node and [its peer](../../testing/bench/peers/README.md) get the same four days and the same 8 cores, and are timed warm, from
submission to the last byte. Trixel's time includes TLS and checksums. The hand-tuned peer is our own work: Dask with numba
kernels that read Zarr's chunks directly, with index maps made beforehand. It is about 18 times as fast as idiomatic xarray.

This is **one run** of `5b0f3183`, on a slower machine than the one above. Every target is missed.

| job | Trixel, s | the best hand-tuned Dask, s | Trixel's speed over it | target |
|---|---|---|---|---|
| The main job | 0.123 | 0.126 | 1.02 | 2.5 |
| The same, on rain in steps of 0.01 mm/h under a mask that follows it | 0.077 | 0.144 | 1.87 | 2.5 |
| A dense field's masked mean | 0.151 | 0.158 | 1.04 | 1.5 |
| A packed field's | 0.167 | 0.119 | 0.71 | 1.5 |
| The main job from [summaries](../../docs/guide/reuse.md), which the other rows do not use | 0.042 | 0.126 | 3.0 | 4 |

```
./trixel bench peers --only trixel,direct --jobs main,real,dense,packed --reuse --warm-up 8
```

With 20 s of warm-up and no AVX-512, three runs of `5080f314` gave the main job 1.12, 0.95 and 1.34 times the peer's speed. On 181 days, an earlier build took 0.43 s from summaries where a scan took 2.4 s,
and the job that left them took 3.1 s. Those answers were not checked, and the peer was not run there.

For other shapes of job, the aim is twice the peer's speed, and the least that counts is half. These are **estimates**: they set one run of a long-warmed node, on a shared machine,
against the peer's best run. [A paired run under load](fourteen-shapes.md) gave 0.2 to 1.5.

| `--jobs` | Trixel's speed over the peer's |
|---|---|
| `196-polygons`, `nearest`, `radius` | 1.45, 1.25, 1.11 |
| `quantile`, `difference`, `finer`, `10000-polygons` | 0.87, 0.79, 0.72, 0.67 |
| `dense-median`, `dense-window`, `each-cell-quantile`, `each-cell`, `window` | 0.59, 0.55, 0.54, 0.50, 0.50 |
| `offset`, `hourly` | 0.47, 0.41 |

Of the [analyses](../../docs/guide/analyses.md), only the trend meets the target of ten times idiomatic xarray's speed. They had about 200 million cells and 8 cores.
The times are from a quiet machine, and the ratios from [other runs on a busy one](analyses.md).

| | a trend for each cell | anomalies | conservative regridding | the longest dry spell | bilinear regridding | a zonal mean |
|---|---|---|---|---|---|---|
| Seconds | 1.1 | 2.0 | 2.1 | 1.6 | 1.8 | 0.6 |
| Speed over xarray's | 12 | 2.4 | 1.2 | 1.0 | 0.6 | 0.4 |

## On 180 machines

There were 3 sites of 60 virtual machines with one core and 4 GiB each. The sites were 40, 80 and 120 ms apart, on links
of 1 Gbit/s. They held ten years of hourly rain at 0.1 degrees and its mask: 2.3 TB raw, and 9 GB a node. [The steps](../../testing/bench/many-machines.md) are scripted.
Nothing was reused. Each figure is one run, and the machines' speeds differ up to twofold.

| | measured | target |
|---|---|---|
| The main job on the ten years, with cold page caches, to a file | 19, 18 and 19 s | 15 s; the roofline is 8 to 10 |
| The same with up to a quarter of the data cached, and without the file | 14 and 13 s | |
| The same from Python, cold, to a file | 35 s | 1.5 times the command's time |
| A point's ten years, cold | 0.4 to 0.65 s | 1 s |
| Loading a third from each site at once, in one ingest for each dataset | 16 minutes | 20 minutes; the links allow 12 |
| The mix, in its second and third minutes and then for 150 s more: the small jobs' 99th percentile | 2.3, then 1.7 s | 1 s |
| Its large jobs an hour; million cells a second for each core | 13,350, then 16,400; 421, then 506 | 12,000; 400 |
| Its median ingest of an hour's data | 3.4, then 2.4 s | 3 s |
| Its 99th percentile in the 30 s after a machine was destroyed | 1.3 s; none failed | 5 s |
| The same after a site and two more voters were. Only the main job's answer was checked then. | 5.4 s; none failed | 5 s |
| The fullest and the busiest node under 50-fold skew, over the median | 1.53 and 8.2 | 1.5 |
| Founding the federation | 22 s | |

[That run's page](last-run-on-180.md) has the details. The next figures are from [earlier builds](what-waits-on-180.md), with up to four machines down.

| | measured | target |
|---|---|---|
| The mix, begun straight after a restart: the 99th percentile in minutes 2 to 5, at each site | 6, 12 and 8 s | 1 s |
| Its large jobs an hour; million cells a second for each core | 10,200; 317 | 12,000; 400 |
| Restarting all nodes at once, until all have caught up | 41 s | 10 s |
| A loss of power at all nodes during the mix, on 180 days: until the last node has joined | 133 s; 105 jobs failed, and no ingest | |

## On 500 machines

Trixel has not run on 1,000 machines, since no more than 500 could be had. These were machines like those above, on links without a cap. Each node had a day of rain, which fits its memory,
and the mix was scaled by the nodes. Each figure is one run. The ranges span two later builds than the 57 nodes had, whose scan is up to 1.2 times as fast,
and the worse warm run came just after two machines were lost. Some checks of answers did not end, and none of the others found a fault.

| | 57 nodes | 492 nodes | target |
|---|---|---|---|
| The mix on warm nodes: million cells a second for each core | 936 | 402 to 450, or 43 to 48% | 80% |
| Its small jobs' 99th percentile | 1.0 s | 2.3 to 6.6 s; one job failed | 1 s |
| The same straight after the load | 1.9 s | 9.5 s; 13 of about 10,000 jobs failed | 1 s |
| The same half a minute after a restart | | 9.5 to 14 s; 3 to 6 jobs failed | 1 s |
| The same in the 30 s after a tenth of one site was killed | 0.9 s | 7.0 s; none failed | 5 s |
| The median ingest on warm nodes; straight after the load, when each delayed the next | 2.2 s; 3.1 s | 3.1 to 5.4 s; 103 s | 3 s |
| Founding the federation | 16 s | 30 s | |
| An idle node | 2.3% of a core | 2.1% | 3% |

[That run's page](a-thousand-machines.md) says where the rest of the time goes.

[The journal](../README.md#measurements) has earlier runs, and what each design gained.
