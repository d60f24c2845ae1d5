# The upgrade from 0.3.0 to 0.4.0, on real products

An independent check ran the main job through a rolling upgrade from a0abe263 to e3203e06, on 3 sites of 5 nodes with heaps of 384 MB.
All were processes on 8 cores of one busy machine, so the times say little.

**The data.** The command of 0.3.0 loaded CORDEX's Antarctic `tas`, on a rotated pole, and ECMWF's global `tcco2`.
The job is the mean and the count of `tas` where the matching cell has `tcco2 < 382`, by degree and day, with `reuse: false`. It keeps 5,074 cells.

**The steps.** Each node in turn was killed or stopped, and started with 0.4.0. Meanwhile the clients of the two releases took turns to run the job without a pause.

| after | checked through | at the newest version | at the first snapshot |
|---|---|---|---|
| loading | the client of 0.3.0 | right | the same version |
| each of the 15 nodes; `tcco2` was ingested again after the eighth | that node | right | right |
| `upgrade finalize` | a node of each site | right | right |
| ingesting `tas` again with the new client | one node | right | right |
| ingesting `tcco2` again with the earlier client | one node | right | right, also by the earlier client |

"Right" means that the result agreed with the numpy reference, and that its means and counts had the very bytes of the first run.
So did all 119 jobs that ran meanwhile. None failed, and the slowest took 3.0 s. A node took 9 to 21 s, with its checks.

## Datasets that 0.3.0 read otherwise

`test_earlier_readings.py` loads a `noleap` dataset, polar caps with bounds, members with labels and a mark in the other precision with a0abe263, on one node.
Before and after `upgrade finalize`, they keep their answers, take files from both releases' commands, and refresh the saves that 0.3.0 made.
The new command refuses the marked file, as it should. Jobs at the old snapshot keep their answers and warn of `lon > 190`, a ring round the pole and levels that pair by number.
This found no fault. The Python client of 0.3.0 was not tried.
