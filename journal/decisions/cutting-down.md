# Cutting a piece down, and reading split tiles

## How a piece is cut to a smaller tile

Once a tile is split, the entry node cuts every piece that arrives for it, so cutting lies on the path of each ingest.
Rims were already cut from stored pieces, by decoding each value to float64 and encoding it again. That loses the
packing: `number * scale + offset` is no longer a small whole number, and takes up to 8 bytes.

The other way takes the codes as they are, drops those of the cells that go, and packs the rest again. We ran both on one
level-2 piece, cut to its 16 grandchildren with a halo of 25 km. The values were random. Times are medians of 15 on one
core of a heavily shared machine.

| piece | source | decoding | slicing codes |
|---|---|---|---|
| 0.1° grid, 48 steps, packed | 2.39 MB | 12.04 MB, 84 ms | 2.86 MB, 27 ms |
| the same in float32 | 3.85 MB | 4.46 MB, 51 ms | 4.50 MB, 24 ms |
| 3 km swath, packed | 0.65 MB | 2.96 MB, 163 ms | 0.90 MB, 76 ms |

Slicing won, and rims now use it too. The children's halos are part of each total. The times compare more than the
codecs: the slicer also reads a block once for all targets, and remembers a grid's masks. The decoding cutter was
`RimCutter`, last seen in commit c0ef874.

A swath is cut at under 10 MB/s. Each of its cells near a child has to be located, and nothing can be remembered.

## A join's trixel, against tiles of several sizes

Before splits, a join's trixel was either larger than every tile or than none. Now it may be larger than the driving leaf,
yet smaller than the tile that owns its partners an hour later, or than the timeless tile.

- Giving each leaf a halo as large as its base trixel would keep such joins local, and undo the split.
- Cutting the larger tile's piece down to the trixel before summarising it needs no new code in `compute`. But it reads
  every layer, and holds the cut pieces in memory that no budget counts.
- Chosen: the request for a summary names the trixel, and the summary leaves out the cells beyond it.

Only the last was built. Its price is that a `trixel` join which was local sends summaries once its tile is split more
finely than its level. They count as partial bytes.

## A tile that is split while a job runs

A merger could list the chunk's tiles again and start over, but a hot region may be split again before it ends. Instead
`Scatter` puts a tile's leaves in its place whenever it is about to ask for it. It does so only while no call for that
tile is running, so an answer for the whole and answers for its parts can never both count.

We took it that jobs run during random splits would exercise this. They did not: a job is over too soon. A merger that
lost one leaf on purpose passed 300 simulated schedules, and a probe never fired in the end-to-end test. The simulation now
holds a scan back while its tile is split (`scenario/Overtaking`), and that merger fails 4 of the first 150.
