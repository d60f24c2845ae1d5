# The size of a tile

**Decision: level 2 and 4 days stay the default.** Consider level 3 for sites of more than about 40 cores whose users
wait on jobs of only a few days.

## The problem

Large tiles have less edge, so fewer halo copies, ragged patches and straddling groups. Small tiles spread one job over
more nodes, and hold a core for less long. A federation's tiling is fixed when it is set up.

## What we measured

One site of five nodes with 1 GiB heaps, 8 days of the benchmark's grids and 1 day of its swaths, all with a halo of
50 km and 1 hour. For each tiling, on a fresh cluster:

```
options="--days 8 --swath-days 1 --halo-km 50"
./trixel bench load $options
./trixel bench main $options --repeats 1; ./trixel bench main $options --repeats 7
./trixel bench mix  $options --large-jobs 0 --cores 27 --warm-up 10s --duration 30s
```

Each was run **once, briefly, on a shared machine** of 32 cores whose load average was between 130 and 320. So sizes are
exact, CPU times (the nodes' own, idling included) are good to perhaps 15%, and wall times say little. All checks passed.

| level, bucket | rain, MB | over no halo in km | temperature | imager | ingest: rain, M cells/s a client core | ingest: nodes' CPU s |
|---|---|---|---|---|---|---|
| 1, 4d | 594 | +7% | 535 | 57 | 28 | 64 |
| **2, 4d** | 624 | +12% | 562 | 63 | 28 | 66 |
| 3, 4d | 697 | +25% | 620 | 77 | 18 | 72 |
| 4, 4d | 857 | +54% | 748 | 105 | 17 | 102 |
| 2, 1d | 667 | +20% | 598 | 66 | 26 | 66 |
| 2, 16d | 610 | +9% | 550 | 61 | 27 | 62 |

Sizes are of one copy. The baseline is rain at level 2 and 4 days with a halo of 0 km and 1 hour: 557 MB.

| level, bucket | main job: CPU s | wall s | small jobs: CPU s in all | p50 s | slowest of about 80, s | largest tile, M rain cells |
|---|---|---|---|---|---|---|
| 1, 4d | 3.2 | 0.67 | 102 | 0.17 | 1.9 | 33 |
| **2, 4d** | 3.7 | 1.29 | 115 | 0.14 | 4.9 | 16 |
| 3, 4d | 4.3 | 0.97 | 116 | 0.12 | 1.1 | 7.7 |
| 4, 4d | 6.2 | 1.21 | 150 | 0.16 | 2.0 | 3.8 |
| 2, 1d | 4.1 | 1.11 | 117 | 0.14 | 1.6 | 3.9 |
| 2, 16d | 3.8 | 0.54 | 128 | 0.08 | 0.6 | 63 |

The main job has 1,244 M cells. The last column is counted from the geometry, for a full bucket; the 16-day bucket was
only half full in these runs.

## Why

- **Level 4 loses clearly**: over a third more bytes, and over half as much CPU again for the main job, as level 2.
- **Level 1 is the cheapest, by 5 to 12%**, but its largest tile holds 5.3% of a global grid. A job within one bucket
  can then keep 19 cores busy at most. At level 2 that is 40, and at level 3, 80.
- **Level 3 costs 12% more bytes and about 15% more CPU** than level 2, on every job. It pays only for jobs of one
  bucket on large sites; longer jobs have tiles enough.
- **A day's bucket stores 2 of every 24 steps twice**, for the hour of halo at each end. It did nothing for the median
  small job here. **Sixteen days save only 2%** over four, but put the newest, most asked-for days of a place on the same two
  nodes of a site for longer, and make the largest tile four times as large.

## Wrong guesses, and what is not known

- We expected each level to quarter the largest tile. It only halves it, because a latitude-longitude grid crowds its
  cells at the poles: the largest tile is 3.2 times the mean at level 2, and 12.7 times at level 4.
- We hoped to rank the tilings by small jobs' waits. The spread in that column follows the machine's load (the best
  row had the quietest machine), so it decided nothing.
- Long buckets should help long series, but today a piece never spans two ingests, and these were a day each.
- Nothing here ran on a large site, across sites, from a cold disk, or beside large jobs. The limits on cores are
  arithmetic, not measurements.
