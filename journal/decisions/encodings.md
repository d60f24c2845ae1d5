# How values are encoded

## The problem

Every cell is stored six times and crosses two links, so bytes matter: the aim was 1.3 times Zarr with zstd at most.
Every job scans them, so decoding matters more. Earlier trials of the main job showed that a general codec would be the
ceiling: 410 million cells/s a core on zstd, 656 on lz4, and 1,645 to 2,647 on bitmaps and non-zeros scanned as they lie.
But those bitmaps were 1.6 times the size of zstd's output, and did nothing for dense fields.

## The choice

Every frame is a bitmap of missing cells, a bitmap of non-zero cells, and the non-zero values as offsets from the frame's
least, in just enough bits ([the format](../../docs/reference/storage-format.md)). One layout serves rain, masks and temperature, so
kernels have one view. zstd runs over a whole block only if it saves a fifth.

Byte shuffling with zstd was the plan for dense fields, and we did not build it. Offsets come within 1.27 times
its size on the dense grids below, and decode at 450 to 630 million cells/s, where the earlier trial of shuffle and zstd
scanned 311. They also need no second path, and let a single step be read without the rest of its block.

## Size

Bits a cell, ours with headers and the default halo at level 2. "zstd" is level 3 on chunks of 24 x 512 x 512 in the
file's own type, as Zarr would store them, without metadata. The synthetic fields are smoothed noise, 24 steps of 900 x
1800 (masks 721 x 1440). Real arrays were laid on a 0.1-degree grid, so that only their values count.

| field | zstd | shuffle, zstd | first version | now | now / zstd |
|---|---|---|---|---|---|
| synthetic rain, 87% zeros | 2.65 | 2.86 | 2.72 | 2.49 | 0.94 |
| the same, rounded to 0.01 | 1.83 | 2.38 | 2.50 | 1.28 | 0.70 |
| synthetic temperature | 24.51 | 16.95 | 19.03 | 19.03 | 0.78 |
| the same, rounded to 0.01 | 14.77 | 13.69 | 19.03 | 10.54 | 0.71 |
| synthetic wind, both signs | 29.57 | 25.40 | 28.45 | 28.45 | 0.96 |
| synthetic mask | 0.60 | 0.60 | 0.40 | 0.41 | 0.68 |
| synthetic mask of four classes | 1.05 | 1.05 | 1.10 | 1.10 | 1.05 |
| IMERG rain | 3.16 | 3.47 | 3.51 | 3.37 | 1.07 |
| GFS rain, from GRIB | 6.08 | 4.92 | 5.81 | 4.91 | 0.81 |
| ECMWF CO2, packed int16 | 14.36 | 10.44 | 13.23 | 13.23 | 0.92 |
| NEMO sea temperature | 15.75 | 13.41 | 15.35 | 14.84 | 0.94 |
| ECHAM5 air temperature | 21.94 | 13.65 | 16.74 | 16.74 | 0.76 |
| ASCAT wind, packed int16 | 7.07 | 5.60 | 7.30 | 7.19 | 1.02 |
| AMSR2 sea temperature, packed int16 | 4.35 | 3.49 | 5.03 | 4.93 | 1.13 |
| Stage IV radar rain | 6.70 | 9.16 | 11.85 | 11.91 | **1.78** |
| MSG cloud type, 21 classes | 1.48 | 1.48 | 3.00 | 3.00 | **2.03** |
| AMSR2 rain, packed int8 | 0.25 | 0.25 | 1.23 | 1.21 | **4.85** |

The last three miss the aim. Our reading, not tested: they repeat a few distinct values, and zstd cannot see repeats in
codes that straddle bytes. AMSR2's dry cells also unpack to -4e-7, so none counts as zero. [A later trial](dense-scan.md#codecs-chosen-for-each-block)
bore that out for the first two.

## Speed

Million cells/s on one thread, from bytes in memory, opening pieces and checksums included; best of 3 (cutting) or 7. The
machine was shared, at a load of about 12 on 32 cores; in overloaded runs the same figures fell by a third or more.
"Sparse" takes bitmaps and non-zeros; "bitmaps" is all that `mask == 0` needs. The first version is commit `05738ba`.

| field | cut | decode, first / now | sparse, first / now | bitmaps, first / now |
|---|---|---|---|---|
| rain | 140 | 1560 / 1697 | 2359 / 2475 | 3387 / 3771 |
| temperature | 72 | 273 / 488 | 590 / 632 | 1762 / 1801 |
| wind | 56 | 251 / 441 | 523 / 552 | 1305 / 1269 |
| mask | 141 | 250 / 733 | 243 / 1948 | 1006 / 2132 |

The second version stores a mixed word of a bitmap as its edges, has a loop for each coding, fills runs of one value,
and reuses zstd contexts. How much zstd must save before it is used was measured on it (bits a cell, and bitmap speed):

| zstd is used | mask | four classes | Stage IV | cloud type |
|---|---|---|---|---|
| never | 0.68, 4487 | 2.03, 3934 | 15.66 | 5.34 |
| if it saves 40% | 0.50, 2576 | 1.16, 1377 | 14.36 | 3.41 |
| **if it saves 20%** | 0.41, 2132 | 1.10, 1260 | 11.91 | 3.00 |

Rain and dense fields are the same size under all three. Masks pay in speed, and we accept that, since a mask is usually
on the coarser grid. If a profile of the main job shows zstd, this is the number to change: `Block.WORTHWHILE_SHARE`.

## Cutting

- Mapping and cutting one empty step of 1800 x 3600 takes 0.15 s on one warm thread (0.85 s in a cold JVM), 0.36 s with
  a halo of 50 km, and 1.0 s with 200 km. Opening one of its pieces takes 13 microseconds.
- A polar orbit of 4 million cells is cut at 6.7 million cells/s on one thread, 5.6 with 25 km and 4.9 with 100 km; one
  of 200,000 cells at 2.2 to 4.4. With no halo in space they take 1.9 and 4.2 bytes a cell, positions and rain together.
- We meant to sort swaths by a fine trixel id. Halving boxes needs no trigonometry away from the tiles' edges, and
  keeps the file's order, in which positions are predictable. The sort was not built, so there is no figure for it.
- With a budget of 64 MiB, a heap of 320 MiB sufficed for one step of 21600 x 43200, for 185 layers of 721 x 1440, for a
  swath of 50 million cells, and for six steps of a projected grid of 3500 x 7000.

## Wrong guesses

- Decimal codings made GFS worse, 5.81 to 8.72 bits. Its values are binary fractions, and a sixteenth is also 625
  ten-thousandths. Trying binary fractions first gave 4.91.
- A halo of 0 km is not empty. Distances are rounded to millimetres, so near a pole a cell is 0 km from positions across
  a trixel's edge. The property test that walks to the edge of a cell's reach found this on its first run.
