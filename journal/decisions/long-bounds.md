# Steps with long bounds are kept once for each trixel

## The problem

`within: bounds` must find a step at every time that its bounds hold, so the cutter copied a step into every bucket that
they touch. A real 300 kB file of ERA5 monthly means (120 cells at 996 steps) became 970,240 pieces. Two jobs over it
then killed every node with a 512 MB heap: a merger held a list of all its chunk's tiles, and some 500 bytes (an
estimate) for each that it had asked for.

The first answer had been wrong. The catalog refused the file for having too many tiles in a batch, so batches were made
smaller. That turned a clear refusal into a crash.

## Options

| option | |
|---|---|
| Copy into every bucket | Built first. Eight or nine copies of a month, 2,700 of a 30-year normal; and a job that the dataset drives visits all those tiles, to find nothing owned. |
| Fetch from the owner for each job | Not built. No copies, but a join that is promised to need no halo would move raw cells each time. |
| Coarser buckets for longer steps | Not built. Their tiles would have other holders than the driver's, so the join would not be local. |
| **One second copy, in the timeless tile** | Every node already keeps those tiles, for land masks. |

A step is long if its time and bounds span over three buckets, so daily and 8-day products stay where they were. The
second copy marks its cells as owned, as a timeless dataset does. So coarse trixels summarise it as they would any tile,
and it needs no rims: a join that reaches past the halo reads the neighbouring tiles from its own disk.

**The price** is a whole copy of such a dataset on every node, which more nodes do not thin out. For months, at six
holders a tile, that is less than the copies in buckets up to about 45 nodes (an estimate), and more beyond. Longer
buckets avoid it.

## Bounded memory

Long bounds were only the first way to get a million tiles; a century of hourly data is another.

- A merger lists tiles lazily (`TileWalk`) and asks for 16,384 at a time. Waves do not overlap, since a scanner shares out
  its cores when a request arrives, and the second would be left with one. `explain` counts and samples in passing.
- A node remembers what it lacks by batch (`Gaps`): a count, and the slots concerned. A capped list of pieces would have
  needed a new survey of the whole disk each time it ran dry, and could have filled up with pieces that cannot be had.

## Rims

Widening took every bucket in a batch's times for a target, and with bounds every tile of the batch for a source: it could
not know how far a step reached. It built rims for days that hold no step. A batch now records, for each bucket, when the
cells lie that it owns there (`OwnedTimes`).

## Figures

The ERA5 file on default tiles, with 512 MB heaps, on one shared 32-core machine. Its load average was 70 to 140, and
higher in the runs before than in those after, so trust the counts more than the times.

| 2 sites of 2 nodes | waves alone | and the second copy |
|---|---|---|
| tiles that a job over 83 years visits | 970,240 | 159,104 |
| stored on each node | 176 MB | 32 MB |
| ingest | 20 s | 6 s |
| sum and count by 10 degrees | 86 s | 6 s |
| self-join by bounds, by year | 39 s | 7 s |

The results were the same byte for byte. On 3 sites of 5 nodes, the ingest took 18 s and 70 MB a node in an earlier trial,
and now 5 s and 16 MB.

To see what waves cost, the sum over those 159,104 tiles ran five times on 15 nodes (load average about 35). In ten waves it
took 3.5, 3.9, 2.3, 1.8 and 1.9 s; in one, 2.5, 1.7, 1.7, 1.8 and 1.9 s. Once warm there is no difference. Whether the slower
start came from the waves or from the machine is not known.

What remains is a piece for each trixel at each step, some 200 bytes for one or two cells. Widening this dataset to 300 km
still took 246 s, since each of those tiles gathers a rim of its own.
