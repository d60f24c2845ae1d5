# The fourteen shapes of job, after their second round

The aim is twice the speed of [the tuned peer](peers.md), and half of it is the least that counts. None has reached the aim.

| job | Trixel, s | its node's processor, s | the peer's best, s | ratio | ratio before |
|---|---|---|---|---|---|
| main, for scale | 0.061 | 0.33 | 0.084 | 1.38 | 0.94 |
| `196-polygons` | 0.069 | 0.34 | 0.100 | 1.45 | 0.73 |
| `nearest` | 0.075 | 0.47 | 0.094 | 1.25 | 0.86 |
| `radius` | 0.217 | 1.56 | 0.241 | 1.11 | 0.36 |
| `quantile` | 0.157 | 1.06 | 0.136 | 0.87 | 0.26 |
| `difference` | 0.176 | 1.29 | 0.139 | 0.79 | 0.54 |
| `finer` | 0.096 | 0.65 | 0.069 | 0.72 | 0.47 |
| `10000-polygons` | 0.144 | 0.61 | 0.096 | 0.67 | 0.13 |
| `dense-median` | 0.564 | 3.84 | 0.332 | 0.59 | 0.35 |
| `dense-window` | 0.329 | 2.55 | 0.18 | 0.55 | 0.19 |
| `each-cell-quantile` | 0.483 | 3.18 | 0.263 | 0.54 | 0.19 |
| `each-cell` | 0.285 | 1.44 | 0.142 | 0.50 | 0.41 |
| `window` | 0.242 | 1.83 | 0.12 | 0.50 | 0.28 |
| `offset` | 0.190 | 1.43 | 0.09 | 0.47 | 0.21 |
| `hourly` | 0.291 | 1.79 | 0.120 | 0.41 | 0.28 |

**These ratios are estimates, since the two sides are not from the same run.** Trixel's figures are medians over 2.5 s, from one run of `7ce2a885` on four days and 8 cores.
Its node had been warm for minutes, a profiler was attached, and the machine's load was falling from 68 to 29. Nothing was reused, and each job's last answer was checked and was exact.
The peer's figure is the least median that any of our runs has given. For `nearest`, `radius`, the quantiles, the windows and the offset, those runs all shared their machine, so a quiet peer may be faster.
The last column had only 5 s of warm-up, with four benchmarks side by side, so part of each rise is the method's.

## A paired run under load

Just before, the same build ran `./trixel bench peers --only trixel,direct --warm-up 7`, with the jobs in the order below. The machine's load fell from about 145 to 70 meanwhile, and the peer ran last.
The node was still compiling during its first jobs. Every answer was exact.

| job | Trixel, s | the peer, s | ratio | Trixel's processor, s | the peer's |
|---|---|---|---|---|---|
| nearest | 1.10 | 0.42 | 0.38 | 1.21 | 0.53 |
| main | 0.65 | 0.32 | 0.49 | 0.84 | 0.55 |
| 196-polygons | 0.30 | 0.33 | 1.10 | 0.44 | 0.56 |
| 10000-polygons | 0.62 | 0.58 | 0.94 | 0.88 | 0.56 |
| each-cell | 1.21 | 0.84 | 0.70 | 2.41 | 0.71 |
| hourly | 1.26 | 0.43 | 0.34 | 2.21 | 0.71 |
| quantile | 0.89 | 0.32 | 0.36 | 2.29 | 0.73 |
| each-cell-quantile | 1.26 | 0.34 | 0.27 | 3.78 | 1.26 |
| radius | 0.65 | 0.94 | 1.45 | 1.72 | 1.65 |
| finer | 0.32 | 0.34 | 1.06 | 0.65 | 0.46 |
| difference | 0.24 | 0.29 | 1.21 | 1.05 | 1.02 |
| dense-median | 0.87 | 0.51 | 0.58 | 3.73 | 2.36 |
| window | 0.30 | 0.12 | 0.39 | 1.51 | 0.80 |
| offset | 0.33 | 0.09 | 0.28 | 1.36 | 0.52 |
| dense-window | 0.82 | 0.18 | 0.22 | 2.33 | 1.14 |

A run of the old and the new code in turn, on a quiet machine, failed in its build and timed nothing. We had started two Maven builds on one empty cache.

The designs are in [rims and strips](../decisions/rims-and-strips.md), [bands of patches](../decisions/bands-of-patches.md) and [shared regions](../decisions/shared-regions.md).
For hourly groups, counting a single step's classes in registers went from 6% of the node's time to 3%. The total showed no gain, and no step of that job now has over a tenth.
