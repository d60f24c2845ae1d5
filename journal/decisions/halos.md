# Stored halos against exchanged ones

## The problem

A join that looks 100 km needs cells that other tiles own. They can be stored with the tile, or fetched for each job. We
built both, and a third way that follows from them: `dataset alter` fetches what an exchange would, and stores it.

## Measured

`bench/python/halos.py`: 3 x 5 nodes on one shared machine (load 30 to 90 on 32 cores), two days of data, level-2 tiles, a
reach of up to 100 km. Each time is the median and range of three warm runs of `run`. All ways gave the same bits.

| swath against swath by `nearest`: 27 M cells against 4 M | seconds | halo bytes a job | one copy, MB |
|---|---|---|---|
| exchanged | 2.8 (2.4 to 4.3) | 8.0 MB | 25.9 |
| stored at ingest | 1.06 (0.98 to 1.11) | 0 | 31.1 (+20%) |
| stored as rims, by a widening of 4.7 s | 1.11 (1.08 to 1.12) | 0 | 35.3 (+36%) |

| dense grid against itself by `offset`: 50 M cells | seconds | halo bytes a job | one copy, MB |
|---|---|---|---|
| exchanged | 1.01 (0.90 to 1.09) | 23.6 MB | 128.1 |
| stored at ingest | 0.56 (0.54 to 0.57) | 0 | 156.7 (+22%) |
| stored as rims, by a widening of 3.7 s | 0.55 (0.52 to 0.58) | 0 | 164.7 (+29%) |

No halo byte crossed a site. The exchanged runs came first, on colder JVMs, so they look somewhat worse than they are. The
swath's "exchanged" row already stores the narrow halo that the benchmark's own jobs need.

## Why we keep both

- A stored halo halves these jobs' time, for a fifth more disk, six times over. That suits a reach which many jobs use,
  and not one job's. So the default halo is 0 km, exchange must be asked for, and the refusal names both remedies.
- Rims scan as fast as halos cut at ingest, so widening never has to cut a dataset again or send it across a link. They are
  larger, since they repeat the old halo and hold values unpacked.
- A node that lacks a rim falls back to an exchange. So rims need no copy rule, and a widening need not wait for a dead node.

## What failed

- Rims were first built one call and one sync at a time. Widening a hundred tiny ingests took up to 73 s, and rebuilding a
  node 60 s instead of 2. They are now gathered for many batches at once.
- Each of a tile's six holders still gathers its own rim. With very many tiny tiles that shows: 246 s for 83 years of
  monthly steps on a small federation (see [long bounds](long-bounds.md)). Since then, small rims of many tiles
  [share their calls](../measurements/small-machines.md).
- `Cover.mayBeWithin(trixel, box, 0)` took "within 0 mm of the box" to mean "in the box". But distances are rounded to
  millimetres, and near a pole a microdegree of longitude is far less than one, so a position across a trixel's edge can be
  0 mm away. A property test met it by chance; 12 million tries then failed 163 times, and the 30 that we looked at were
  all at 0 mm and within half a metre of a pole. No answer was wrong, because the cutter knew of this and asked for at
  least 1 mm, and the only other caller asks only for more than a halo. That was a trap for the next caller, so the mesh
  now tells "in" from "within 0 mm" itself.
- A cell's reach is rounded up by as much as 23 cm, and so was that of the box which is tested first, but not alike. A cell
  22 cm from a tile was thus in its halo or not by the company it kept, and a rim could differ from a halo cut at ingest. No
  job can reach such a cell. Boxes now reach a metre further, so that the cell's own test decides. It showed at the 440th
  try of a property that usually has 60.
- A thousand tries on, that property found a second such cell. The test of whether an extent touches a trixel errs towards
  yes, and for cells 90 degrees wide it erred beyond the largest cell's radius, where rims do not look. Again the ingest
  stored a cell that no job could use; it now heeds the radius too.
- An exchange holds a tile's rim in memory, so one over 64 MiB is refused.

## Sending a small piece once: tried, and taken back

With tiles of level 4 on four nodes, one `offset` over 83 kB of cells exchanges 4.3 MB. It took 3.5 s, and 1.7 to 2.1 s with a stored halo. Nearly all of those bytes are the overhead of a part for each pair of tiles.

We had a scan fetch each small piece once, whole, for all the tiles that it had in hand. That sent 3.2 MB and took 2.6 to 3.3 s. We had expected a tenth of the bytes, but a node's tiles are scattered, so few of them share a neighbour.
At a site of sixty nodes almost none would. And a cold federation's first job took 20 and 39 s and sent 23 and 40 MB, against 8.6 s and 5.4 MB in the one run before. The machine was busier in those two runs, and we did not find the cause.

The commit is "Fetch a small piece once for all the halos that draw on it". A cell that several tiles need is still sent once for each.

On a grid of 0.1 degrees the cost lies elsewhere. Cutting the parts is 54% of such a job, and 32% is hashing every cell of a source's patch, to verify a slice of its edge.
