# Joins with a large mask, and splitting its tiles

## The problem

A trixel's buckets lie all over a site, and each read the same [placed timeless tile](placed-timeless-tiles.md) again: four times a mask for 40 days. Those tiles were never split either.
One of a global 30 m mask has over a million patches, which no scan can hold.

## Options

| option | |
|---|---|
| A larger cache in the heap | Not built. Masks are far larger than any heap. |
| **A cache on disk** | Each node reads a page once, but a site of 60 still reads the mask up to 58 times. It suits a driver that is heavier than the mask. |
| **Scan at the mask's holders** | The mask never moves, and the driver moves instead. We had ruled that out, taking the driver for the larger. It is larger in all, but not in one bucket. |
| Reduce the mask to the driver's grid at its holders | Not built. It would serve only some matches, and a stage already lets a user say it. |

Both chosen ways are in use. The scan moves where the mask has over twice a bucket's bytes. If the caches could hold the mask, it moves only if that also reads less over the whole job, and keeps half of the nodes at work.
So a point's long series stays with its buckets on a large site. Jobs with running values, stages or joins by trixel never move. These thresholds are reasoned, and not tuned.

## Splits

A moved scan goes leaf by leaf of the mask, and cuts its driver to each as it reads. A scan that spans several leaves takes from each the cells that it owns, so no halo cell comes twice.

Small masks lie on every node, and their joins should not pay for another dataset's splits. So their base tile stays there, and the leaves' holders also keep leaves, by which exports and timeless drivers go.

## Figures

A mosaic of 20 files of 3,600 cells square (259 million cells of 30 m, 134 MB) loaded in 65 s on six nodes of one site. 40 days of hourly rain (1.6 MB) were joined with it, three times each. Every answer equalled NumPy's.

| scan | MB read from other nodes | seconds |
|---|---|---|
| Before | 215, 473, 0 | 16, 21, 7 |
| At the mask's holders | 71, 0.01, 0 | 25, 19, 10 |
| The same, after the splitter had made seven splits, with a floor of 8 MB | 2.6, 0, 0 | 13, 10, 8 |
| With a running value, before | 279, 292, 267 | 40, 38, 38 |
| With a running value, so with the cache on disk alone | 114, 0.2, 0.2 | 41, 24, 24 |
| The same after the splits, with empty caches, once | 326 | 80 |

The machine's load was about 200, so the times say little. The second row had partly filled the caches for the fifth.
The splits took the nodes' shares from 0 to 134 MB, to 67 to 72 MB.

## What failed

- The driver's holders were at first every moved scan's second choice. A hedged request there reads the whole mask, which we take to be the 71 MB above. They are now asked only where no holder of the mask is up. That row was not measured again.
- The simulation found that a compaction built only the leaves of a small monthly product, and so left no node with the base tile that joins read. It now builds that tile.

## What is left

- A join's load is not counted for the mask's tile, so only its size splits it.
- A scan that cannot move still holds the headers of all the mask's patches in its tile and region.
- A moved scan reads the driver's whole header for each leaf, and encodes again each block that it cuts.
