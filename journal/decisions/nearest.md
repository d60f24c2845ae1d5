# Finding partners by distance

## The problem

`nearest` is the costly join, and the aim was twice the speed of scipy's cKDTree, build and query, on the same points
and one core. It must also be exact: whole millimetres, seven rules for ties, and only the cells eligible in time.
And it must not turn quadratic on what real archives hold: a row of 3,600 cells on a pole, a buoy that never moves,
dozens of passes over one place.

`bench/nearest/compare.py` makes two polar orbiters' swaths of 2 million cells, 10 km apart, times both sides and
checks that they find the same partners. The comparison leans towards scipy: it starts from unit vectors, ignores time,
and has the best of four settings, while Trixel starts from stored pieces and indexes its halos too. All figures are CPU
nanoseconds for each driving cell. The machine was shared and mostly overloaded; like runs differed by up to a third.

## Options

| | 10 km | 100 km | 1,000 km |
|---|---|---|---|
| cKDTree, default settings | 720 to 1,100 | 850 to 970 | 910 to 940 |
| cKDTree, best settings | 610 to 670 | 730 to 810 | 810 to 850 |
| A tree of boxes, built by a Morton sort (a796bb0) | 835 | 875 | not run |
| Buckets, with the tree behind them (5c96814) | 285, 345 | 375 | 1,880 |
| **The same, looking close by in all shards first** (7666b29) | **260, 275** | **290** | **655** |
| Times as fast as the best cKDTree in the same run | 2.4, 2.4 | 2.5 | 1.3 |

- **The tree alone lost to scipy.** We had guessed 150 ns for a query; walking it took about three times that.
- **Buckets** are a counting sort on a plane, two for each cell. A query reads 2.8 rows and 10.6 cells on average. A
  square of more than 400 cells goes to the tree, which is built only then; at 10 km none was.
- **Searching shard after shard** was slow for a large radius, since a query that had no partner yet looked far into
  shards that merely lay in reach. Hence the two passes. What remains at 1,000 km is, we think, mostly the halo, which
  then has several times the tile's own cells.
- **No clear gain:** scanning in strides of 4 or 6 to save branches (290 and 305, against 275; best runs), one or four
  buckets a cell, and a smaller first square. Shards of 8,192 or 16,384 cells, not 65,536, cost about 50 more.

About 45% of the time is now the search, 25% decoding positions and 20% vectors and buckets. The first run in a fresh
JVM, which shares its core with the compiler, takes about 1,000, and so is slower than scipy.

**On a quiet machine** (c0185cc, 10 km, one run of the script, which takes medians of seven; the host was still shared)
Trixel took **225**, against 644 for the best cKDTree and 761 for its defaults: **2.86 times as fast**, with the same
partner for every cell. The first run in a fresh JVM took 940. The larger radii were not run again.

**With [the sweep](swath-speed.md)** (bd3fa58, 10 km, two runs on an overloaded machine, no join map found kept) Trixel took **135** both times, against
617 and 616 for the best cKDTree: **4.6 times as fast**, with the same partner for every cell. The first run in a fresh JVM took 1,330.

## Exactness

Squared chords decide whenever they differ by more than 1.01 mm; only closer calls get the haversine and the rule for
ties. `MatchersTest` compares every match with a brute-force twin. We broke the code in nine ways to try it. It missed
one, a tie among cells at one place just before the driving time, and got a new case that catches it.

## The other matches

A `radius`, `trixel` or `window` is a few runs of some order of the cells, and a long run is reduced from the exact
totals of blocks. On a grid the runs are found once for all steps, and totals are kept for 1, 2, 4, ... steps.
`MatchScaling`, among the tests, times awkward inputs at two sizes, in a cold JVM. It showed two mistakes:

| `radius` of 50 km, within 4 days | at first | now | what changed |
|---|---|---|---|
| A grid in itself, 48 and 192 steps | 1,086 and 11,181 | 513 and 578 | Making one long block of steps pushed the others out of a shared cache. Each length has its own. |
| A swath in that grid | over a minute, stopped | 3,126 and 3,390 | No two patches of a swath share runs, so steps are reduced first. |

On that grid, `offset` takes about 40, `nearest` 60 to 100, and the mean of a 3 by 3 `window` 100.

## What is not solved

A shard is made of whole patches. Where more than 65,536 eligible cells lie in patches that all cover the same ground,
a query visits each shard: from 50,000 to 200,000 such cells, `nearest` went from 1,300 to 4,300 for tiny granules
scattered over a tile, and from 1,600 to 5,400 for a buoy. Shards cut by position would mend it, but would read each
patch many times or hold the whole tile.

Later work eased this, and put a short cut before the whole search: see [swath-speed.md](swath-speed.md).
