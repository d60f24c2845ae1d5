# Making swath jobs cheaper

## The problem

The slowest 1% of the mix's small jobs were all [swath jobs](real-machines.md): about 140 ns a cell when joined to a grid
by `cell`, and 360 by `nearest`, against 2 for grids. `SwathBenchmark` times those two jobs on one thread, from pieces in
memory to finished blocks:

```
java -Xmx2g -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.scan.SwathBenchmark
```

All figures are CPU time on a machine that was overloaded about tenfold. These are from three alternating pairs of runs,
with fresh seeds and 8 hours of data; each is the median of three warm rounds.

| ns a driving cell | before (9d7f12b) | after (7844419) | times as fast |
|---|---|---|---|
| `cell` | 132, 130, 144 | **46, 50, 45** | 2.8 |
| `nearest`, a join never asked before | 243, 237, 278 | **103, 108, 101** | 2.4 |
| `nearest`, its join maps kept | | **60, 61, 56** | 4.1 |
| The first run in a fresh JVM: `cell`; `nearest` | 202; 293 | 107; 178 | 1.9; 1.6 |
| The imager's pieces, MB | 19.4 | 16.9 | |

## What changed

The first three came together (5c77aa3), so their gains are not known apart.

- **Positions are stored in runs** along scan lines, with their second differences packed in bits. Before, four columns
  of varints were decoded for every cell. Indexes in the file are no longer expanded, since only ties need them. We
  expected to pay in bytes, and saved an eighth. Real geolocation is noisier than the generator's, and was not measured.
- **Groups, periods and grid cells** are found without dividing: one period for a patch that lies in one, one look-up for
  each box of degrees under it, and a multiplication for the row and column. The old guess at a grid's row took the outer
  edges as typical, so on a grid with centres on the poles it often fell back on a binary search.
- **`nearest` looks first in the patch's vicinity**: the few hundred partners around one driving patch, in buckets by
  latitude and longitude. That needs one cosine a cell and no vector, and a query reads one run of entries.
  The distance is an estimate with a bound on its error; closer calls get the haversine and the rules for ties. Crowds,
  far partners and the poles are left to [the general search](nearest.md), which is now about a fifth of the join.
- **Loops over whole columns** for placing cells, and `and` and `or` without branches (6b7df12), took `cell` from 57 to 48
  in one pair of runs, and did nothing for `nearest`.

`MatchersTest` compares it all with brute force, now also on cells placed within a microdegree of a tie. It fails if
either margin of the estimate is removed.

## Keeping join maps

A node keeps what the vicinity search found for each whole driving patch, in two bytes a cell and at most 1/32 of its heap.
The key is a SHA-256 of the stored positions and times of the patch and of every partner patch near it, those partners'
granule names, and the join's distance and time. So nothing needs invalidating: a replacement, a snapshot or a split that
could change a match changes the key. No values are kept, so thresholds and variables may differ between jobs.

The trial (38627ef, with its driver `SwathTraffic`) ran the mix's own `nearest` jobs, one after another, over two days of
swaths. Each job went to one of some copies of the tiles at random, and each copy had its own maps. One run each:

| CPU s | all jobs | their second half | the slowest in that half |
|---|---|---|---|
| 60 jobs, no maps | 48.0 | 21.9 | 2.45 |
| 60 jobs, one copy | 31.7 | 13.7 | 1.53 |
| 60 jobs, six copies | 38.6 | 16.6 | 2.57 |
| 160 jobs, no maps | 134.9 | 63.7 | 3.04 |
| 160 jobs, six copies | 92.6 | 39.8 | **1.56** |

We first took the short run to say that the tail gains nothing, since its slowest job is a miss. But the mix runs
over a thousand such jobs in 20 minutes, so we kept the maps. The trial had room for all of them; a node with more than
50 million hot driving cells for each 3 GiB of heap will gain less. A miss costs about 5 ns a cell more (98 against 103,
in separate runs, so within the noise). `MatchersTest` fails if the key loses the distance, the partners or their names.

`cell` has no maps: finding the grid cell is only a few nanoseconds now.

## Piles

Patches that all cover the same ground now share one index of up to 524,288 cells, not 65,536 (08ec689). In the third
round of `MatchScaling` in one JVM, `nearest` at the larger size went from 3,436 to 1,822 ns a cell for a buoy, from 2,516 to
2,139 for tiny granules and from 1,979 to 1,798 for overlapping ones. At a quarter of the size they take 700 to 1,100, so
**the growth is eased, not removed**; we think that the rest is cache misses, as those cells come in random order.
The price is a longer build, during which the scan cannot be paused.

## Not done

- Testing `where` on the driver before the join. `unmatched` needs the search for every cell anyway, and the mix's
  `nearest` has its condition on the partner.
- The profile of `cell` is now flat. Positions are the largest part, at about a fifth; their times could be left undecoded
  for a patch that lies in one period and one step.
- `radius` and `trixel` joins gain only the quicker positions and groups.
