# Differences for smooth fields

## The problem

Every cell is stored six times, and a scan beyond memory goes at the speed of its bytes. On real fields, [offsets from a frame's least value](encodings.md) took 1.19 times what byte shuffling and zstd do.
They ignore that neighbours are alike. And a field that came through GRIB has only 16 bits of information in each float32, which they could not see.

## The choice

With the switch below, a dense block is stored as the errors of the Lorenzo predictor (left + above - diagonal), with a width for each 16, if that saves a tenth. Floats that lie on a grid of `offset + multiple x step` are first turned back into their multiples.
Opening the block expands it to plain frames with offsets of whole bytes, as decompressing does. So no scan kernel, slicer or verifier knows of differences. A block with more than a quarter of zeros is left alone, so the main job's rain and mask have the bytes that they had.

Bits a cell, without piece headers, on rectangles of 32 x 64. The other codec is zstd at level 3 on the whole shuffled array, in the file's own type. The fields were chosen before any was measured.

| field | shuffle, zstd | format 3 | format 4 |
|---|---|---|---|
| ECHAM temperature | 13.39 | 16.95 | 10.47 |
| ECHAM humidity | 16.41 | 25.55 | 11.71 |
| CO2, int16 | 10.44 | 13.15 | 9.05 |
| ERA5 pressure, every 100th point | 16.61 | 21.76 | 21.76 |
| BCSD rain; temperature | 18.57; 19.65 | 20.36; 19.61 | 20.36; 17.52 |
| GFS rain | 4.93 | 4.80 | 4.50 |
| IMERG rain | 3.47 | 3.23 | 3.23 |
| CORDEX temperature* | 13.57 | 20.99 | 16.64 |
| Stage IV rain* | 9.10 | 9.18 | 9.18 |
| NEMO; FGOALS sea temperature* | 13.23; 16.31 | 14.32; 17.85 | 12.06; 14.86 |
| ASCAT wind* | 5.56 | 6.40 | 4.73 |
| AMSR2 sea temperature; rain* | 3.49; 0.26 | 4.24; 0.45 | 3.02; 0.45 |
| MSG cloud type* | 1.49 | 1.74 | 1.74 |
| radar reflectivity* | 4.58 | 5.27 | 4.79 |
| **geometric mean of the ratios** | 1 | **1.19** | **0.99** |

The starred fields are swaths or projected grids, which an ingest stores as points. Points have no row above, so they get differences from the left alone. Stored so, in clusters of 45 x 45, the mean over all fields was 1.06 against 1.20, with a threshold of 15%.
With a threshold of 15% the mean was 1.00.

## The trade, and why they are off

| | without | with |
|---|---|---|
| The synthetic packed field; the dense one, MB for a day | 260; 383 | 173; 296 |
| `ScanBenchmark`, million cells/s on a busy core: packed; dense masked. One run each, before the last two gains below. | 844; 964 | 689; 612 |
| `bench peers` on 8 quiet cores, dense, seconds, after a warm-up of only 6 s. The peer takes 0.12 to 0.14. | 0.13 to 0.15 | 0.30 to 0.33 |
| `reads.py`, packed sum from a cold disk, MB read | 144 | 94 |

We had expected a third more time, from loops that take 0.3 to 0.45 ns a cell alone. On a node, fully warm, expanding is about half of a packed scan: 0.85 ns a cell on a very busy machine. For its first 10 to 20 seconds the scalar loops serve, at over 2 ns.
A cold scan reads half a byte a cell less. That saves 2.5 ns at 200 MB/s, and as much as expanding costs at 600 to 1,000 MB/s a core. These two are estimates: this machine's disk is faster than that, and cold times on it differed by less than their noise.

So the size meets its target, but a warm dense scan falls from level with its peer to well behind. Writing differences is therefore off unless the nodes have `-Dtrixel.differences=true`. Every node reads them. The way to have both is to add straight from the running sums, without writing the expanded frame.

## The expanding loops

Nanoseconds a cell with AVX-512 on a busy EPYC, for a whole rectangle and for a triangle, without the frame's header.

| design | whole | triangle | mean size at 15% |
|---|---|---|---|
| Groups by column, each row's first number apart, one loop that expands, sums and compresses | 0.65 | 1.20 | 1.000 |
| The same, with its constants in locals | 0.48 | 0.93 | |
| Groups by rank; one loop for the running sums, and one for the rows | 0.53 | 0.93 | 1.011 |
| The same, with its constants in locals | 0.34 | 0.56 | |
| A row's first error among the others, in place of a list of constants | | | 1.002 |
| **The row above in four registers** | **0.27** | **0.44** | 1.002 |
| The last, with AVX2; without vectors | 0.51; 2.1 | 1.0; 2.5 | |

## Wrong guesses

- We blamed the first design's speed on `compress` and `expand`. Taking both out gained a tenth. The real cost was that a vector in a `static final` field is loaded again after every store to an `int[]`, since its lanes are in one too.
- Helper methods that take vectors made the loop four to seven times as slow: the JIT did not inline them, and boxed every vector. One loop whose four registers go round needs none.
- Parsing the widths in a loop of their own took over half as long as unpacking all the errors. They are now read in the vector loop.
- The loop that turns multiples of a step into floats first used half vectors of ints and bytes, since it goes through doubles. The loops of the brute-force `nearest` then never took over: in 3 runs of 3, and in none of 2 without ours. Taking out that one loop cured it. We suppose that a second shape of vector spoils the type profiles that all loops share inside the Vector API. It is scalar now, so fields from GRIB expand more slowly than others.
- CORDEX's temperature lies on a grid too, with a step of 1/384. Only powers of two times powers of ten are tried. Fitting any step would save about 6 of its 16.6 bits, and is the next thing to try.
