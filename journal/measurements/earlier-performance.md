# Performance up to `517434b7`: every series that the documents held

Every answer behind these figures was checked, and was exact. All machines were virtual, and their speeds vary. The *Xeon* has 32 cores
with AVX-512, and the *EPYC* 32 with AVX2; neither ran anything else unless that is said. The code is that of `517f905`.
Fixes have since [cost about a fifth of the large jobs' rate, and made an ingest on busy nodes five times as slow or more](../bugs/b26-loader-answers-by-node.md).

| | measured | target | |
|---|---|---|---|
| [Main job](#against-the-peers), over idiomatic xarray | 28 times (Xeon) | 10 | met |
| Main job, over the best peer: on compressed data; on any | Xeon 1.6 to 1.7; 1.4 to 1.5. EPYC 1.1 to 1.5; 0.85 to 1.2 | 4 | **missed** |
| Dense field, likewise | Xeon 1.3; 1.0. EPYC 1.0 to 1.2; 0.64 to 0.75 | 3 | **missed** |
| [Variations](#is-the-speed-general) of the main job | 0.7 to 2.3 times its cost | 3 | met, but some others cost more |
| [The mix](#the-mix): small jobs' p99 | 0.4 to 1.9 s; 0.9 to 1.4 s beyond memory | 2 s | met |
| Small jobs' p99, idle | 0.61 and 0.88 s | 0.5 s | **missed** |
| Large jobs, million cells/s a core | 390 to 970; 360 to 740 beyond memory | 200 | met |
| Small jobs' p99 as a node freezes or dies | 1.9 to 3.4 s | 10 s | met |
| [A point's ten years](#ingest-size-and-waiting), cold | 0.16 s | 1 s | met |
| Ingest, million cells/s a client core: rain; dense; small fields | 57 to 71; 34 to 43; 15 to 22 | 50 | **met for rain only** |
| Acknowledgement, in longest round trips, at the slowest site | 2.5 to 3.2 | 3 | **missed in two runs of three** |
| Size over Zarr with zstd | 0.95 to 1.27 | 1.3 | met, but for [two real fields](../decisions/dense-scan.md#codecs-chosen-for-each-block) |

## Against the peers

[The method](../../testing/bench/peers/README.md): the same data and 8 cores, warm, from submission to the last byte. Trixel is one node and a client,
with TLS and checksums. Versions: xarray 2026.9.0, Dask 2026.11.0, flox 0.11.2, Zarr 3.1.6, numba 0.68.1, DuckDB 2.0.1, Spark 4.3.0, JDK 25.

```
./trixel bench peers --seed 21 --only trixel,xarray,dask,duckdb,spark,limits --json > a.json    # A
./trixel bench peers --seed 21 --only trixel,dask --jobs main --warm-up 25 --json > b.json      # B
.venv/bin/python testing/bench/python/plot_peers.py peers.png a.json b.json
```

![Trixel and its peers](peers.png)

| Xeon, million cells/s a core | main job: A | B | dense field: A |
|---|---|---|---|
| **Trixel** | **1,220** | **1,329** | **742** |
| the same before this round (`25f8967`, seed 1, 2 s of warm-up) | 479 | | 282 |
| xarray + Dask, Zarr; and with flox | 43; 41 | | 38; 38 |
| Dask + numba, Zarr | 87 | 86 | 84 |
| Dask + numba, Zarr's chunks read directly | 765 | 791 | 575 |
| Dask + numba, uncompressed, mapped | 862 | 859 | 755 |
| DuckDB; Spark (one day) | 36; 3.2 | | 36; 3.4 |
| limit: the peer's bare kernel, uncompressed | 863 | | 727 |
| limit: reading four bytes a cell | 1,613 | | 1,530 |

**Without AVX-512 the lead is small, or none.** On the EPYC, the two commits ran in turn, three times each:

```
./trixel bench peers --seed 311 --only trixel,dask --jobs main,dense --warm-up 20
```

| EPYC, million cells/s a core | main job | dense field |
|---|---|---|
| **Trixel** | **891, 1,052, 839** | **601, 586, 665** |
| the same at `25f8967` | 460, 424, 489 | 291, 248, 284 |
| Dask + numba, Zarr | 93, 86, 81 | 68, 71, 73 |
| Dask + numba, Zarr's chunks read directly | 654, 707, 746 | 495, 580, 554 |
| Dask + numba, uncompressed, mapped | 931, 853, 985 | 818, 919, 884 |

- **The best peers are our own work**, [tuned](../measurements/peers.md) to eight times what Dask does through the Zarr library. They check nothing,
  are exact on this data only by luck, and have their index maps made beforehand. The uncompressed one needs eight times the space for rain.
- **What holds the main job back.** It takes 59 to 64 ms and 0.41 to 0.45 s of processor time; the target would need about 24 ms. The scan is two
  thirds of that, and [its profile is flat](../decisions/sparse-scan.md#what-is-left). Starting and ending a job take [10 ms](../measurements/job-path.md) with most cores idle.
- **The dense field** is held back by [memory](../decisions/dense-scan.md#what-is-left): copying and checking its bytes is over a third of the scan.
- **Warm matters.** A new node scans at a quarter of these speeds, and takes ten seconds of work or more to reach them; minutes, on one busy core.
- These are one node's figures. On 3 sites of 5 young nodes the job pays for a round trip and 15 JVMs: see [the baseline](#against-the-baseline).

### Is the speed general?

From run A. [`jobs.py`](../../testing/bench/peers/trixel_peers/jobs.py) has the jobs. Scanners are chosen by a job's shape, and no answer is stored.

| job | seconds | range | over the main job |
|---|---|---|---|
| main | 0.064 | 0.054 to 0.075 | 1 |
| another threshold | 0.079 | 0.070 to 0.091 | 1.25 |
| an arithmetic expression | 0.080 | 0.074 to 0.083 | 1.25 |
| a weighted mean | 0.116 | 0.108 to 0.221 | 1.82 |
| a second join | 0.084 | 0.081 to 0.187 | 1.32 |
| rain times the joined temperature | 0.147 | 0.138 to 0.247 | 2.31 |
| half-degree groups | 0.106 | 0.096 to 0.114 | 1.66 |
| 5 degrees, hourly | 0.075 | 0.066 to 0.078 | 1.18 |
| 2.5 degrees, the whole period | 0.047 | 0.043 to 0.054 | 0.73 |
| the dense field's mean, and `std` | 0.105 and 0.138 | 0.092 to 0.141 | 1.64 and 2.16 |

**Some jobs outside that set cost more than three times as much**, by processor time on a busy machine. Hourly groups of a degree cost over 6 times,
and have 24 times the result. In the scan alone, quarter-degree groups cost 3.3 times, `mean(rain + temperature)` 5.6 times, since it visits every kept
cell, and a driver with a finer partner about 10 times for each driving cell. [Swaths](../decisions/swath-speed.md) take 9 ns a cell by `cell`, and 34 by
`nearest` (11 once its join map is cached), where the main job takes 0.7.

## The mix

3 sites of 5 nodes, 40, 80 and 120 ms apart, with 150 large jobs in flight. [The benchmark's README](../../testing/bench/README.md) defines the mix and its phases.

```
TRIXEL_HEAP=4g ./trixel bench tail --days 12 --swath-days 8 --seed 41
.venv/bin/python testing/bench/python/plot_tail.py bench-output tail.png
```

![Each small job's wait](tail.png)

One run on the Xeon, whose 12 days cut large jobs to a third of their mean size; and one on [15 one-core VMs of 4 GiB](../measurements/mix.md), at full size
(`935db20`). With under 100 small jobs, as in most phases, the p99 is simply the slowest.

| phase | Xeon: small p50, p99 s | large, M cells/s a core | catalog write p99 s | VMs: small p50, p99 s | large |
|---|---|---|---|---|---|
| idle | 0.10, **0.61** | | 0.15 | 0.13, **0.88** | |
| the mix | 0.15, 0.43 | 968 | 0.47 | 0.16, 1.02 | 817 |
| beyond memory | 0.16, 1.35 | 356 | 0.37 | 0.17, 0.92 | 744 |
| three times the load | 0.14, 0.59 | 953 | 0.56 | 0.17, 0.98 | 742 |
| every job sent to one site | 0.08, 0.39 | 1,039 | 0.45 | 0.20, 1.47 | 768 |
| one user floods a node | 0.12, 0.45 | 1,072 | 0.43 | 0.19, 0.98 | 712 |
| the catalog's leader freezes | 0.12, 3.05 | 1,078 | 2.58 | 3.4 at most | |
| it is killed | 0.15, 1.91 | 921 | 3.05 | 2.8 at most | |

- Each idle miss is one large `nearest` job; the next slowest took 0.23 and 0.36 s. Most of an idle job's wait is the snapshot's round trip.
- On the Xeon, *beyond memory* drops a node's pages whenever it has read a quarter of its data. The VMs had 3.3 GB each and about 1 GB of cache.
- No node passed 1.8 GiB, mapped files aside. On the Xeon no job failed, and the flooding user was refused 1,006 times and got one user's share.
  [Scheduling](../decisions/scheduling.md#under-the-full-mix) has more, and a way in which a user can still get many shares.

### Against the baseline

On the EPYC, in turn, with seeds 301 to 303. Eight days cut large jobs to a quarter of their size. Nodes have seven processors each, as they had at the baseline.

```
./trixel bench --duration 60s --checks 8 --seed 301 --processors 7    # the baseline lacks the last option
```

| | baseline, `c0185cc` | `517f905` |
|---|---|---|
| small jobs' p99, s | 3.72, 3.97, 3.87 | 1.91, 0.98, 1.08 |
| their p50, s | 0.53, 0.49, 0.57 | 0.31, 0.27, 0.26 |
| the slowest of them, s | 4.7, 4.7, 5.5 | 3.4, 2.8, 1.3 |
| large jobs an hour | 18,540, 17,820, 15,060 | 49,800, 47,460, 51,420 |
| million cells/s a core | 160, 162, 142 | 429, 394, 440 |
| the slowest large job, s | 61, 56, 85 | 71, 62, 57 |
| MB of partials and results between sites | 0 | 300, 294, 256 |
| the main job alone on young nodes, s | 0.51, 0.50, 0.57 | 0.26, 0.22, 0.21 |

## Ingest, size and waiting

| from uncompressed NetCDF | M cells/s a client core: Xeon, run A | EPYC: `25f8967` | `16eb35c` | size over Zarr with zstd |
|---|---|---|---|---|
| rain | 69 | 42, 34, 36 | 61, 63, 66 | 0.95 |
| dense | 43 | 22, 18, 25 | 42, 39, 43 | 1.14 |
| cloud | 22 | 8, 9, 8 | 19, 18, 22 | 1.27 (it was 1.10) |
| temperature | 18 | 6, 7, 7 | 17, 15, 17 | 1.17 |

The last two have only 100 million cells, and the command's fixed 2.2 s [is more than the target allows them](../measurements/ingest-speed.md).

A tiny ingest is acknowledged in 1.5 to 2.6 of the longest round trips at two sites, and in 3.2, 2.5 and 3.1 at the slowest
(`./trixel bench peers --only ack`). It depends on where the catalog has its leader, which is left to chance.

A point's ten-year hourly series takes 0.16 s with the files dropped from the page cache, and 0.62 s as the first job of a node just
started (`--only series`, once, beside light other work; at a load of 900 it took 5 s).
The dataset covers one square degree, and the host may have cached the virtual disk, so a global one on real disks will be slower.

## What verification and admission control cost

`42d8abd` has neither, and larger memory budgets for jobs. It ran in turn with each later commit on a quiet 32-core AMD EPYC. Every run is listed, and nothing failed.

```
./trixel bench --days 4 --seed 1207 --round-trip-ms 40,80,120 --warm-up 30s --duration 60s --checks 10
```

| the mix | `42d8abd` | `4aeb866` | with verification's own share |
|---|---|---|---|
| small jobs' p50, s | 0.22, 0.17, 0.17 | 0.17, 0.24, 0.17 | 0.17, 0.16 |
| their p99, s | 1.07, 0.69, 0.69 | 0.98, 1.04, 0.68 | 0.57, 0.84 |
| large jobs an hour, thousands | 82, 94, 110 | 90, 105, 103 | 102, 97 |
| an hour of five datasets ingested, s: median of 3 | 0.92, 0.97, 0.92 | **1.46, 1.84, 1.51** | **1.01, 1.07** |
| the slowest of the 3 | 2.4, 1.8, 1.6 | **3.6, 3.2, 2.7** | 2.3, 1.8 |
| the load before the mix, s | 31.8, 21.0, 20.7 | 23.1, 21.3, 20.4 | |
| the main job alone, s | 0.21, 0.34, 0.27 | 0.32, 0.32, 0.22 | 0.16, 0.18 |

Jobs are no slower, but an ingest among them took 60% longer. Verification ran as maintenance, which gets a third of a core beside large jobs. It now has a
share of its own, with four fifths, and **such an ingest is still about 0.1 s slower than before**. The last column is `5b3ff26` with that change: two runs, on another
machine of the same kind, and not in turn with `42d8abd`.

```
./trixel bench peers --only trixel,ack,bulk --jobs main --warm-up 0 --repeats 1 --days 2 --seed 1208
```

| ingest | `42d8abd` | `5b3ff26`, with verification's own share |
|---|---|---|
| rain, M cells/s a client core | 47.5, 44.2, 47.0 | **44.9, 42.0, 35.4** |
| cloud | 11.7, 13.0, 13.2 | 12.4, 11.9, 9.6 |
| acknowledgement at the slowest site, longest round trips | 2.8, 2.5, 2.9 | 2.8, 2.8, 2.9 |
| bulk load of the dense field, Mbit/s: cold nodes | 282, 408, 353 | 447, 432, 346 |
| warm nodes, which on the right have also loaded rain | 475, 621, 539 | 586, 601, 563 |
| streamed into warm nodes, s: dense; rain | | **20.8; 8.1** |

**The command's rate for rain was a tenth lower** in these runs, which [later ones](#timed-again) did not repeat. The benchmark's own client, which is no new process for each ingest, was no slower
(20.8, 26.9, 25.7 before; 25.4, 29.1, 31.4 at `4aeb866`). Streams were left out of the first two runs. In the third, whose client was slow throughout, they took longer than
[when first timed](../decisions/streaming-ingest.md) (13.7 to 16.5 s; 6.0 to 6.4 s).

### Timed again

Before the parent memory budget, with [cheaper verification](../decisions/verifying-loaders.md#on-young-nodes), in turn with `42d8abd` on a quiet EPYC. Nothing failed.
The command's rates are each the median of three `./trixel ingest` of two days, on 8 cores into one node, by processor time.

```
./trixel bench load mix --days 4 --seed 1207 --round-trip-ms 40,80,120 --warm-up 30s --duration 60s --checks 1
```

| | `42d8abd` | now |
|---|---|---|
| the command: rain, M cells/s a client core | 37.1, 48.8, 45.1 | 47.9, 49.4, 47.3 |
| cloud | 10.5, 13.6, 13.1 | 12.7, 15.1, 12.1 |
| the load before the mix, s | 25.6, 20.6, 20.6 | 21.6, 20.6, 21.4 |
| small jobs' p50, s | 0.17, 0.16, 0.17 | 0.17, 0.18, **0.24** |
| their p99, s | 0.72, 0.90, 0.74 | 0.71, 0.63, 0.84 |
| large jobs an hour, thousands | 103, 117, 101 | 104, 115, 106 |
| an hour of five datasets ingested, s: median of 3 | 1.29, 0.72, 0.86 | **1.07, 0.91, 0.96** |
| the slowest of the 3 | 1.98, 1.85, 1.71 | **2.03, 1.82, 2.35** |

In that series the command, large jobs and the small jobs' p99 were no slower. **An ingest within the mix was about 0.1 s slower** by the medians, though within the old
range: the coordinator verifies a parcel before it copies it. The small jobs' p50 was higher in two runs of three, as it was once for each commit above.

### With the parent memory budget

At `224e8c8`, which adds that budget, the bounds on replies and planning, and the changes for [small machines](../measurements/small-machines.md). Five runs each, in turn, on a
32-core EPYC. Nothing failed, and no checked answer was wrong.

```
./trixel bench load main mix --days 4 --seed 1319 --round-trip-ms 40,80,120 --warm-up 30s --duration 60s --checks 1
```

| median (range) | `42d8abd` | `224e8c8` |
|---|---|---|
| the load, s | 19.5 (19.4-28.3) | 19.1 (19.0-20.3) |
| the main job alone, s | 0.236 (0.202-0.250) | 0.241 (0.206-0.297) |
| small jobs' p50, s | 0.173 (0.163-0.194) | 0.168 (0.163-0.174) |
| their p99, s | 1.20 (1.09-1.25) | **1.29** (1.08-1.42) |
| large jobs an hour, thousands | 110.5 (103.0-117.3) | **101.8** (99.4-109.6) |
| an hour ingested, s: median of 3 | 0.91 (0.80-1.08) | **1.19** (0.99-1.21) |
| the jobs' MB between sites | 480 (400-493) | 176 (130-251) |

**The mix is slower: 8% fewer large jobs, and an ingest takes a third longer.** The host was busier in the newer commit's runs, but the four quietest runs still give
117 and 117 thousand against 110 and 107.

### With warm verifiers

The same command at `9b552f9`, five runs each, in turn, on a 32-core EPYC. Holders now [warm up their verifiers](../decisions/verifying-loaders.md#warming-up-the-verifier), and
nodes compile less and spend less on each call. Nothing failed, and no checked answer was wrong.

| median (range) | `42d8abd` | `9b552f9` |
|---|---|---|
| the load, s | 20.7 (19.6-27.9) | 19.0 (18.5-20.0) |
| the main job alone, s | 0.29 (0.18-0.33) | 0.22 (0.14-0.34) |
| small jobs' p50, s | 0.166 (0.163-0.168) | 0.163 (0.157-0.176) |
| their p99, s | 1.29 (1.15-1.48) | 0.99 (0.93-1.09) |
| large jobs an hour, thousands | 109.7 (100.9-114.5) | **104.9** (97.1-113.6) |
| cores that the host took from the machine | 0.03 (0.01-0.07) | 0.20 (0.01-0.54) |
| an hour ingested, s: median of 3 | 0.85 (0.79-0.87) | **0.95** (0.89-0.97) |
| mean of 3 | 1.12 (1.04-1.37) | 1.11 (1.07-1.20) |
| slowest of 3, always the first | 1.71 (1.60-2.51) | 1.51 (1.46-1.81) |
| the jobs' MB between sites | 481 (368-494) | 122 (105-161) |

Small jobs' p99 is a quarter lower. **The median ingest is still 0.1 s slower**, though the first is faster and the mean is level. Large jobs are **4% fewer** by the medians, within the old
range: the two runs that the host left alone gave 114 and 111 thousand. So no loss is shown, and a few percent cannot be ruled out. [The journal](../measurements/mix-regression.md) has all series.

### With cheaper starts and batched retries

The same command with `--seed 1423` at `bae3845`, four runs each, in turn, on a 32-core EPYC whose host was quiet. Nothing failed, and no checked answer was wrong.

| median (range) | `42d8abd` | `bae3845` |
|---|---|---|
| the load, s | 20.6 (19.1-28.0) | 19.3 (19.1-19.7) |
| the main job alone, s | 0.23 (0.20-0.29) | 0.17 (0.14-0.20) |
| small jobs' p50, s | 0.178 (0.170-0.189) | 0.165 (0.162-0.168) |
| their p99, s | 0.52 (0.48-0.65) | 0.49 (0.45-0.54) |
| large jobs an hour, thousands | 110.8 (98.9-111.8) | 121.9 (107.0-124.6) |
| an hour ingested, s: median of 3 | 0.87 (0.82-0.93) | **1.01** (0.91-1.09) |
| mean of 3 | 1.16 (1.04-1.43) | 1.11 (1.06-1.18) |
| slowest of 3, always the first | 1.89 (1.49-2.49) | 1.46 (1.37-1.49) |
| the jobs' MB between sites | 365 (312-455) | 39 (11-145) |

Jobs and the bulk load are no slower than before the limits, and there are 10% more large jobs. Ingests during the mix are level on average, but **the median one is 0.14 s slower**.

### With the fixes of B59 to B85

`./trixel bench mix --days 2 --swath-days 1 --warm-up 15s --duration 30s --seed 3001`, three runs each, in turn, on a 32-core EPYC. Nothing failed, and no checked answer was wrong.
The ranges overlap, so no cost is shown, and one of a tenth would not have been. [The fixes before these](../bugs/b26-loader-answers-by-node.md) made ingests during the mix several times slower.

| range | `30b9ef5a` | `1f64f9dc` |
|---|---|---|
| small jobs' p50, s | 0.20-0.28 | 0.21-0.25 |
| their p99, s | 0.88-1.47 | 0.87-1.22 |
| large jobs an hour, thousands | 85-105 | 80-97 |
| the slower of two ingests, s | 10.2-13.1 | 9.0-10.8 |

## Designs that avoid work

| design | kept? | |
|---|---|---|
| Scanning encodings as they lie | yes | [sparse](../decisions/sparse-scan.md), [dense](../decisions/dense-scan.md) |
| Codecs chosen for each frame or block | planes for masks, and whole bytes; no dictionary | [masks](../decisions/sparse-scan.md#masks), [others](../decisions/dense-scan.md#codecs-chosen-for-each-block) |
| Block statistics | they skip decoding, but no reading | [dense](../decisions/dense-scan.md#statistics-that-skip-data) |
| One read for concurrent scans | yes: 17% beyond memory | [the mix](../measurements/mix.md#beyond-memory) |
| Cached join maps | yes: three times as fast when found | [swaths](../decisions/swath-speed.md) |
| Compiled expressions | yes: twice as fast on a long formula | [dense](../decisions/dense-scan.md#compiled-against-interpreted-expressions) |
| Work before the snapshot is written | yes: 10 to 30 ms between sites | [a job's path](../measurements/job-path.md) |
