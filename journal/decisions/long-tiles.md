# Long tiles: three sizes, and joins between them

One tile size, level 2 by 4 days, cut a century of monthly 2° fields into 169,000 pieces of half a kilobyte. They took four times their compressed files, and their anomalies 24 s.
Now each dataset has one of three nested sizes. [The track's note](long-tiles-track.md) has the prototype's measurements, on which the sizes rest, and what is left to do.

## What was built, and where it left the plan

- **A tile tells its size by the length of its period** (`Tilings`). So the map, repair and sweeping needed one changed call each, and no field. That holds only because long tiles never split in time.
- **The merger chooses the size to scan by, and nobody else knows of the choice** (`ScanTiles`). The plan was to put it in the job's plan, which every node derives. It would then have had to be the same everywhere, and
  so could not have gone by bytes, which compaction changes. But a request names its tiles, and a tile names its size. Chunks keep the driver's tiling. In the simulation each merger draws a size at random.
- **A scan gathers whatever is not of its tile's size,** longer or shorter, timed or timeless (`NearbyTiles`). The plan had a second road, for one long piece whose halo covers the reach. That would have needed
  the steps that end where the tile begins, and supplements. Taking only what each leaf owns needs neither, so race 6 of the plan cannot happen. It costs a second piece at the edge of a long tile.
- **Partners are gathered only round the driver's steps.** A monthly driver reaches one base bucket in seven or eight.
- **No part of a tile is ever listed for this.** A base leaf is scanned as it is, and a long driver is cut to it. So the trap of shortened periods that pass for base tiles never came up.
- **Long tiles refuse long steps.** A step over three buckets has a second copy in a timeless tile. One of level 0 would have collided with the base's timeless tiles as soon as it was split.
  The automatic choice leaves threefold room, and a climatology gets base tiles.
- **A mask chooses base tiles only if a long tile would gather over 67 million of its cells,** for the heap's sake. `HeavyPartners` then works as before. It was not merged with `ScanTiles`: it decides for each trixel and bucket, and `ScanTiles` for a job.
- **A stage has no pieces, so any tiles will do.** As a driver it takes the smallest tiles of its stored partners, or else those that a dataset like it would get. That gain was not timed.
  A scan holds all that its tile reads of stages, so the merger takes smaller tiles if that would be over 8 million values. The first version forgot this; it was found by reading, and no test has a stage that large.
- **Running values go by the driver's tiles or smaller ones,** since they are dealt out by its trixels.

## A feed

Size-tiered compaction leaves a tail: a batch is rewritten only with an eighth of its size in others. A long bucket could end as 56 days, 7 and 1. So once a feed has moved on to the next bucket, the last is compacted whole (`Filling.PASSED`).
The result has the bulk load's pieces, and 0.9% more bytes in the test. Batches of over 32 MB, or with a piece of over 4 MB, are still left as they are.

## A wrong guess: calls

The prototype had no network, and put a first join at half of today's time. On five nodes it took **five times** today's: 31 processor seconds for 195 MB in 12,000 pieces, each with one or two calls of its own.
Eight calls side by side did not help, since the cost was processor time. `ReadPages` now takes 32 pieces at once, and gives a small piece whole.

## Figures

The series are synthetic float32, shuffled and deflated at level 4: a smooth field that wanders, with noise of 0.05 K. They were made after the design, and nothing was tuned to them. One site of five nodes with one processor each
served a Python client, with `reuse: false` and without the start-up cache. **The machine's 32 cores were under a load of 40 to 160, and the rivals ran one after the other, not in turn.** So the times show only large differences.
Each is the median of the later half of 8 to 12 runs. xarray's is its second run, with the file in the page cache, and was not held to the same cores.

| series | files, MB | one copy over them | mean map, s; xarray's | an area's series | anomalies |
|---|---|---|---|---|---|
| Monthly 2°, 100 years, masked | 35 | 0.94 | 0.27; 0.51 | 0.17; 0.81 | 0.93; 17 |
| Daily 1.5°, 10 years | 247 | 0.93 | 0.40; 2.2 | 0.25; 1.6 | 1.7; 5.2 |
| 6-hourly 1.25°, 1 year | 140 | 0.94 | 0.22; 1.2 | 0.10; 0.88 | 0.90; 3.1 |
| Regional daily 0.25°, 20 years, masked | 116 | 0.85 | 0.22; 1.7 | 0.59; 1.4 | 0.82; 6.5 |

With base tiles, a year of the first three took 4.6, 1.5 and 1.4 of its files. **The aim of 0.9 is missed on three of the four.** xarray's 17 s is probably the load's doing. An earlier run gave 0.7 s, so the century's anomalies are not shown to beat it.

A join is a 2° map of the mean difference, by `cell`. Each pair is seconds with a long side, and then with base tiles alone, in this release. *Fine* is 6-hourly 0.5° over 64 days, with base tiles, and *old* is the 6-hourly series with base tiles.

| driver, partner | the side that stays | a repeat | the first time |
|---|---|---|---|
| old, daily | long | 0.71; 1.20 | 0.23; 1.33 and 0.24; 1.15, on three nodes over three months |
| daily, old | long | 0.69; 0.95 | |
| 6-hourly, daily, both long | both | 0.31; 1.20 | 0.28; 1.77 |
| fine, monthly | base | 0.67; 0.65 | 1.47; 1.51 |
| daily with base tiles, monthly | base | **1.45; 1.07** | **1.69; 0.83** |
| fine, daily | base | **0.76; 0.52** | **2.15; 0.52** |
| daily, fine | base | **0.76; 0.39** | **1.22; 0.29** |

First times include compiling, which the last two rows' controls had been spared. In the first row it was the control that read from the disk first, and on three nodes only a third of the pieces move.
**Gathering meets the aims, and staying at base tiles misses them,** as the prototype foretold. In a profile of *fine, daily*, expanding differences took 6% and gathering 7%. In *daily, fine*, cutting took 15%. That explains only a part of the gap.

## Tests

`MixedSizes` plays the whole storm with drawn sizes, and `LongStrays` the last copies of a long tile. The simulation has no recovery from a backup, so that one puts every disk back while the map stays, which leaves the same state.
Each of these planted faults fails at least three of the schedules that run by default:

| planted | caught as |
|---|---|
| The base size in `StrayPieces`; and in `PieceSweeper`'s heir | The last copy was swept |
| `SitePieces` reads from any site | Raw cells may not go to another site |
| A long driver is not cut; a gathered partner's halo is taken too | A wrong answer |

The plan's other plants have no effect in this design, or were not tried. A scan lists each base tile's leaves once, so a newer map in mid-scan does no harm, though it keeps one map anyway.
Keying a bucket's bytes by its start alone only misleads the placing of children. A dataset that is made again has another id, which refuses an earlier ingest before its size is looked at.
