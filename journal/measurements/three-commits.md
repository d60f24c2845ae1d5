# The release against the last one and the baseline

The question was whether anything has become slower since the last release, `517434b7`, or the baseline, `c0185cc`. The main job and large jobs are faster than in both.
**Loading three sites is slower than in both, and small jobs in the mix are slower than in the last release.**

## Method

The baseline, the last release and `4a944763` ran in that order, three times over, with the seeds 9601 to 9603. The machine was virtual, had 32 EPYC cores without AVX-512, and ran nothing else.

```
taskset -c 0-7 ./trixel bench main --sites 1 --nodes-per-site 1 --round-trip-ms 0 --cores 8 --days 4 --swath-days 1 --swath-km 100 --repeats 41 --checks 4 --seed 9601
./trixel bench --round-trip-ms 40,80,120 --wan-mbit 1000 --processors 7 --days 4 --repeats 21 --warm-up 30s --duration 45s --checks 7 --seed 9601
```

The baseline has no `--processors`, and takes 7 by itself. Nothing failed. Every job's count of cells was checked. The reference compared windows of 4 jobs in each run of the first command, and of 7 in the second, and every bit agreed.

## Every run

Times are in seconds. Loads include making the data.

| | `c0185cc` | `517434b7` | `4a944763` |
|---|---|---|---|
| Core-seconds that the host took | 10, 6, 2 | 71, 4, 3 | 27, 6, 13 |
| One node: the main job | 0.242, 0.263, 0.231 | 0.125, 0.131, 0.135 | 0.091, 0.078, 0.084 |
| Loading the rain | 4.5, 4.7, 4.7 | 7.6, 7.6, 8.4 | 8.3, 6.9, 6.3 |
| The cloud | 0.9, 0.8, 0.8 | 1.9, 1.6, 1.7 | 1.9, 1.6, 1.6 |
| The temperature | 2.0, 1.2, 1.1 | 2.0, 1.9, 1.8 | 2.4, 1.9, 2.2 |
| Three sites: the main job | 0.339, 0.218, 0.200 | 0.119, 0.153, 0.108 | 0.094, 0.108, 0.095 |
| Loading the rain | 11.7, 8.6, 8.6 | 14.1, 11.5, 11.7 | 18.0, 18.3, 17.5 |
| The cloud | 3.6, 3.5, 3.4 | 5.8, 5.1, 5.3 | 5.7, 5.7, 6.1 |
| The temperature | 7.4, 5.2, 4.9 | 7.2, 6.8, 6.7 | 8.5, 8.5, 8.4 |
| The imager | 7.4, 5.6, 5.5 | 9.9, 8.9, 8.6 | 12.5, 12.7, 12.1 |
| The sounder | 3.1, 2.3, 2.1 | 5.8, 4.9, 4.6 | 4.1, 4.3, 4.0 |
| The mix: small jobs' median, of 156, 172 and 175 | 0.62, 0.52, 0.58 | 0.28, 0.32, 0.29 | 0.33, 0.40, 0.35 |
| Their p99 | 19.26, 3.94, 4.78 | 1.15, 3.11, 1.42 | 1.41, 3.38, 1.86 |
| The slowest, always a join by `nearest` | 28.17, 4.05, 4.89 | 4.33, 3.77, 1.70 | 2.15, 3.82, 2.30 |
| Large jobs, million cells/s a core | 128, 152, 155 | 283, 366, 331 | 499, 521, 483 |
| Thousands of them an hour, cut to four days | 25, 31, 31 | 59, 79, 71 | 107, 111, 103 |
| Jobs' MB between sites | 5, 0, 0 | 156, 170, 247 | 149, 183, 218 |
| The quicker of two ingests | 1.9, 1.6, 1.6 | 10.6, 12.1, 11.8 | 7.2, 6.6, 7.7 |
| The slower | 10.8, 2.9, 3.0 | 16.8, 14.4, 19.2 | 10.6, 12.2, 11.3 |

We did not find the cause of either loss. For loading we suspect the scanners' warm-up, which fifteen new nodes run on the same cores. But the imager is slower too, and it comes half a minute later.
For small jobs we suspect the 105 scanning threads on 32 cores, which now serve half as many large jobs again. Neither guess was tested. With so few jobs, the p99 is the second slowest.

## Against the peer

`./trixel bench peers --only trixel,direct --jobs main,real,dense,packed --reuse --warm-up 8 --seed 9610` ran at `5b0f3183`, on another such machine. **Only one of three runs ended.**
Our own time limits stopped the first and the third before they printed anything. Every group of every timed job was checked, and was exact.

| s | scanning | its processor time | from summaries | the peer | the driver's ingest |
|---|---|---|---|---|---|
| `main` | 0.123 | 0.80 | 0.042 | 0.126 | 9.2 |
| `real` | 0.077 | 0.48 | 0.038 | 0.144 | 6.9 |
| `dense` | 0.151 | 1.06 | 0.038 | 0.158 | 13.2 |
| `packed` | 0.167 | 1.19 | 0.038 | 0.119 | 11.3 |

Both sides were slower than in two runs of an earlier build with 20 s of warm-up, where the main job took 0.073 and 0.072 s, and the peer 0.102 and 0.084.
The ratios there were 1.40 and 1.16 for `main`, 2.15 twice for `real`, 1.26 and 1.24 for `dense`, and 0.86 and 0.82 for `packed`. All four are lower now, and one run cannot tell the machine and the warm-up from the code.

A further benchmark timed the main job alone with 20 s of warm-up, before the faster scan and on the final code, in turn. The machine had no AVX-512, and its host was busy during two of the runs. All were exact.
**It shows no gain beyond the noise.**

| | Trixel, s | the peer, s | Trixel's speed over it |
|---|---|---|---|
| `6700c96d` | 0.090, 0.072, 0.083 | 0.118, 0.137, 0.095 | 1.30, 1.91, 1.14 |
| `5080f314` | 0.081, 0.114, 0.062 | 0.091, 0.108, 0.083 | 1.12, 0.95, 1.34 |

## Runs that failed

- **The first try at the peers timed nothing**, since building and preparing the data passed our limit of eight minutes. The launcher's training run failed in that build, at `c6b71b2a`, and its log was lost.
- That left no quiet time for the fourteen shapes, for a lone job on 3 x 10 nodes, or for a load into warm nodes.

Three more ran at `5b0f3183` on a shared machine, at a load of 170 to 470 on 32 cores, so they decide no target.

- In the mix on 3 x 5 nodes of two processors, the leader's whole site was killed. No job or ingest failed, and the checked answers were exact. The p99 of 114 small jobs in the next 30 s was 5.9 s, against a target of 5. It was 4.3 s in the rest of the run.
- `./trixel bench overload 50/10 200/40 500/10 3000/20 200/20`, on 54 nodes with heaps of 384 MB at nice 10, was stopped after 130 s without a result.
- `LargeFoundingTest` with 333 nodes a site was stopped within three minutes, its compilation included, without a result.
