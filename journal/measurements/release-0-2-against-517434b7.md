# Release 0.2.0 against `517434b7`

The merger, the client, the grouping and the readers were rewritten, and the question was whether the main job or the mix had paid for it. The two commits
ran in turn on a 32-core EPYC. Nothing failed, and every checked answer was exact.

`./trixel bench peers --only trixel --jobs main,dense --warm-up 20 --seed 9301`, before packed results were merged:

| s | `517434b7` | new |
|---|---|---|
| main job | 0.131, 0.154, 0.151 | 0.181, 0.150, 0.148 |
| dense field | 0.132, 0.110, 0.128 | 0.139, 0.130, 0.130 |
| ingest of the rain | 10.2, 9.7, 9.8 | 10.2, 9.6, 9.7 |
| ingest of the cloud | 2.8, 2.8, 2.9 | 3.6, 3.2, 3.0 |
| ingest of the dense field | 11.5, 11.6, 13.2 | 13.9, 12.4, 12.1 |

The jobs' medians are level. The small ingest was slower. The shipped readings have since been made cheaper to load, but this was not timed again.

`./trixel bench --days 4 --round-trip-ms 40,80,120 --warm-up 20s --duration 40s --processors 7 --checks 2 --seed 9302`:

| | `517434b7` | `973679bf` |
|---|---|---|
| seconds that the cores waited for the host | 1,661, 518, 215 | 913, 476, 1 |
| main job alone, s | 0.71, 0.30, 0.21 | 0.33, 0.30, 0.14 |
| small jobs' p99, s | 5.2, 2.4, 1.8 | 12.5, 2.3, 1.8 |
| large jobs, million cells/s a core | 114, 211, 298 | 149, 200, 339 |
| slower of two ingests, s | 26, 20, 17 | 25, 18, 15 |

The host grew quieter from run to run, which favours the commit that ran second. Only the middle pair had like conditions, and there the two are within 6% on
jobs. So no gain is shown, and a small loss is not ruled out. These results are too small to be fetched in stripes.
