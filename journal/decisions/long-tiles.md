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
- **A stage has no size of its own.** As a driver it takes the smallest tiles of its stored partners, or else those that it was made by. Monthly means of an hourly grid are therefore still read by base tiles.
- **Running values keep the driver's tiles,** even where a partner is far heavier.

## A feed

Size-tiered compaction leaves a tail: a batch is rewritten only with an eighth of its size in others. A long bucket could end as 56 days, 7 and 1. So once a feed has moved on to the next bucket, the last is compacted whole (`Filling.PASSED`).
The result has the bulk load's pieces, and 0.9% more bytes in the test. Batches of over 32 MB, or with a piece of over 4 MB, are still left as they are.

## A wrong guess: calls

The prototype had no network, and put a first join at half of today's time. On five nodes it took **five times** today's: 31 processor seconds for 195 MB in 12,000 pieces, each with one or two calls of its own.
Eight calls side by side did not help, since the cost was processor time. `ReadPages` now takes 32 pieces at once, and gives a small piece whole.

FIGURES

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
