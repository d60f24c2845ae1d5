# Making swath jobs cheaper

## The problem

The slowest 1% of the mix's small jobs were all [swath jobs](../measurements/real-machines.md). At first they cost about 140 ns a cell when
joined to a grid by `cell`, and 360 by `nearest`, against 1 or 2 for grids. `SwathBenchmark` times those two jobs on one thread,
from pieces in memory to finished blocks:

```
java -Xmx2g @scripts/jvm.options -Dhours=24 -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.scan.SwathBenchmark
```

All figures are the thread's CPU time, on a machine with two to four times as much work as cores. The last two columns are
three alternating pairs of runs, with fresh seeds and a day of data; each figure is the median of the warm rounds.

| ns a driving cell | at first (9d7f12b) | second design (25f8967) | now (bd3fa58) |
|---|---|---|---|
| `cell` | 132, 130, 144 | 41, 47, 44 | **8.7, 8.9, 9.4** |
| `nearest`, a join never asked before | 243, 237, 278 | 89, 93, 100 | **32, 43, 34** |
| `nearest`, its join maps kept | | 53, 57, 56 | **11.0, 11.3, 11.4** |
| The first run in a fresh JVM: `cell` | 202 | 104, 72, 97 | 57, 62, 56 |
| The same: `nearest` | 293 | 163, 157, 174 | 158, 161, 163 |
| The imager's pieces, MB a day | | 46.5 | 48.9 |

The aims were 5 to 8 for `cell` and for kept maps, which are **missed**, and under 50 for a first `nearest`. The last column includes
the quicker decoding and tests of layers that grids gained on the same day. Without vectors the three take 15, 82 and 17, and
with vectors of 256 bits the first two take 13.5 and 49.

## The scan

The plain scan lists cells, gathers each one's partner as a double, and evaluates `where` for all of them; its profile was
flat, and it made new arrays for every patch. `point/PointScanner` (a978c73) takes a patch through a few loops on reused arrays.

- **A cell has a link**: a page and an offset there. A page is a block of a grid or a patch of a swath. A condition on the
  partner is tested once on each page, as it is stored, and a driving cell looks up two bits: passed, and present in the tile.
  So an incomplete halo is still an error. No partner's value is decoded unless a formula needs it.
- **The header settles what it can.** A patch in one period and one partner step has no time decoded, and one inside the
  region has no cell tested. Rows, columns and boxes of degrees come from a multiplication in 32 bits.
- **Sums go by box, as integers**, with the count in the high bits of the same long. A group's exact state is visited once a patch.
- A patch that spans more than eight periods or steps, or whose partners lie all over, is left to the plain scan.

That took `cell` to 16. We had expected the compiler to make good vector code of the simple loops; writing them with the Vector API,
and positions too (c42002c), gave 10, and summing straight from the stored floats (bd3fa58) 9. The profile is flat again:
positions a quarter, sums a quarter, conditions a sixth, links an eighth.

## Positions

They were first four columns of varints, and then runs along scan lines with packed second differences, which saved an eighth of
the bytes. But a run has only 23 cells on average, so its header and the end of its loop cost as much as its cells: 11 ns a
cell in all. Now a column is **one stream of third differences**, with a *break* wherever a line starts. It is decoded by three running
sums without a branch, in about 2 ns for both coordinates. Times and indexes are parts of their own. Taking the shuffle
out of the sums' chain of dependencies gained nothing (13.3 against 13.5, at 256 bits), and was not kept.

The price is 5% more bytes for the generator's swaths, and 6% for a real ASCAT file, whose noise a third difference doubles. What a
misfit is taken to cost hardly matters: 16, 24, 32 and 50 bits gave 49.9, 49.0, 49.0 and 50.7 MB. A real curvilinear grid
grew by 18% while no positions were compressed, so those of grids are again; that was not measured anew.

## `nearest` and `radius` by brute force

The second design put the few hundred partners around a driving patch in buckets (`VicinitySearch`). That costs 40 ns a query, and
leaves a further 15 to 25 to [the general search](nearest.md). A **sweep** has no index. Sixteen cells that follow each other lie on a line; in a
frame along that line, a thin rectangle holds about 22 of the patch's 260 partners, and each is compared with all sixteen at once.

Positions are points in float32 measured from the patch's middle, so poles and the antimeridian are no special case, and a chord errs
by a few metres at most. One query in a thousand is a closer call than that, and gets the haversine and the rules for ties.
Testing every partner against every rectangle took a first `nearest` to 42; skipping whole vectors of partners by their bounds, to 34.

`MatchersTest` compares it with brute force, and fails without the slack for the keys' lost bits. It passed with the bound on the points'
error set to zero, so `SweepPointsTest` now checks that bound itself.

The buckets remain as the twin. They serve until the vector loops are compiled, on narrow processors, for crowds and ties, and
for grid drivers. The same sweep gives `radius` between swaths: 25 km took 606 before, and 127 in the best round after.

## Keeping join maps

A node keeps each whole driving patch's partners, once for each run of cells that share one: under two bytes a cell with the key, in at
most 1/16 of its heap. The key has the digests of the patch and of every partner patch near it, those partners' granule names, and the
join's distance and time. So nothing needs invalidating: a replacement, a snapshot or a split that could change a match changes
the key. No values are kept, and thresholds, variables, regions and periods may all differ between jobs. A digest is now in the
piece's header, and nodes check it at the ingest, so a hit reads no partner's positions and hashes nothing.

`SwathTraffic` runs 400 of the mix's own swath jobs on one thread, as a node that held every tile would. One run each:

| `nearest`, by quarter of the run | maps found | ns a cell | the slowest job, s |
|---|---|---|---|
| 4 days, 3 GiB of heap: all maps fit | 92, 100, 100, 100% | 18, 10, 13, 11 | 5.2, 0.5, 0.7, 0.5 |
| 8 days, 2 GiB: they do not | 64, 50, 62, 42% | 27, 22, 20, 25 | 2.6, 2.4, 2.0, 3.8 |

`cell` took 9 to 10 after the first quarter of both. A job of 1e8 cells is larger than 2 GiB's share, and evicts its own maps; a node
of a site of five holds two fifths of the tiles. Maps are neither kept on disk nor built ahead: a miss costs only three hits now, and
we would have to guess the join. `cell` has no maps, since finding the grid cell takes under a nanosecond.

## A fresh JVM on one core

Vector loops take over only once they are compiled (`simd/Kernels`), and on one core that was costly. These are the process's CPU seconds,
compiler included, for rounds of all three jobs over a day; one run each, and such runs differ by a fifth.

| | the first round | twelve rounds |
|---|---|---|
| No vectors at all | 9 | 30 |
| Vectors | 25 | 48 |
| Rehearsals take turns, and rest (f73619d) | 14 | 45 |
| And the scan's steps are not inlined into each other (a02f0d3; tried with four more methods) | 13 | 31 |

Seven rehearsing threads had burnt 20 s while they waited for the compiler that they were starving. And the compiler had inlined a whole scan into three
methods, each compiled up to seven times; `scripts/jvm.options` now forbids that. **Vectors still only break even after 500 million
cells** on such a node, and its first `nearest` is no quicker than it was. A swath job in the launcher's rehearsal was not tried.

## Piles

Patches that all cover the same ground now share one index of up to 524,288 cells, not 65,536 (08ec689). In the third
round of `MatchScaling` in one JVM, `nearest` at the larger size went from 3,436 to 1,822 ns a cell for a buoy, from 2,516 to
2,139 for tiny granules and from 1,979 to 1,798 for overlapping ones. At a quarter of the size they take 700 to 1,100, so
**the growth is eased, not removed**; we think that the rest is cache misses, as those cells come in random order.
The price is a longer build, during which the scan cannot be paused.

## Not done

- Testing `where` on the driver before the join. `unmatched` needs every cell's link anyway.
- A grid driver with a swath partner, and `trixel` joins, use the plain scan and the general indexes. A quarter-degree grid
  joined to the imager costs 120 ns a cell by `nearest`, 270 by `radius` and 180 by `trixel`; the imager joined to the sounder by `trixel`, 370.
