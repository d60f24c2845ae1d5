# Scanning a tile

This is the first design, with its figures. [Later work](scan-speed.md) kept its shape and made it faster.

## The problem

The main job must run at hundreds of millions of cells a second on a core, and so must its neighbours: no job repeats, and
a kernel for one job would be worthless. Earlier trials said where the room is: scan the encoding, and expand the mask 64
cells at a time. They had aligned rectangles, and no trixel edges, checksums or general expressions.

## The choice

There are two scanners, and `RandomJobsTest` holds both to a naive twin, bit for bit.

`PlainScanner` serves any job: it decodes a step, gathers partners, and evaluates expressions over arrays.

`GridScanner` serves a rectilinear driver with `cell` joins, on bitmaps of 32 rows by 64 columns:

1. `where` is split at `and`, `or` and `not`. A part on position alone is tested once for a footprint. A part on one layer
   is tested on that layer's own cells, and for zeros only once. Only the rest is evaluated for each driving cell.
2. A partner's bits become the driver's with one bit extract and two bit deposits a row (`RowMap`), whatever the two spacings.
3. An aggregate of one driver layer visits only the kept non-zeros, and decodes no others. Zeros are counted by popcount; at
   the end of a period the expression is evaluated for one zero of each class and added that many times. A class is a
   group, a row of it, or a cell, by how much of the position the expression sees. So `x / 3600 + 1` and area weights stay sparse.

Generating code for each job was not tried: a small job would pay for compiling it. Nor was the incubating Vector API:
the profile is flat, with no loop above a tenth, and most are bit manipulation. No JVM flags are needed.

## Measured

`ScanBenchmark`, as it was then: a quarter of the globe for four days, 155 million driving cells of 0.1
degree, level-2 tiles. Rain is 87% zeros and 1% missing; the mask has 0.25 degree and is 34% clear. It is timed from pieces
in memory (which may fit the processor's cache) to finished blocks, with checksums, a drain for each tile, and the merge.
Million cells/s of one thread's CPU time, medians, on 32 cores with a load of 230 to 250, so they are pessimistic; the main
job gave 500 to 620 in other runs. "Plain" and "first" are from other runs, at loads of 78 and 12.

| job | plain | first (184d92d) | now | cost / main |
|---|---|---|---|---|
| **main** | 67 | 279 | **557** | 1 |
| `cloud < 1.5` | | 274 | 373 | 1.5 |
| threshold on a float partner | | 295 | 415 | 1.3 |
| `and rain > 0.5` | | 272 | 488 | 1.1 |
| `mean(rain / 3600 + 1)` | | 326 | 539 | 1.0 |
| weighted by `cos(radians(lat))` | 54 | 277 | 426 | 1.3 |
| a second join in `where` | | 287 | 533 | 1.0 |
| `std`, `min` and `max` | | 298 | 423 | 1.3 |
| groups of 0.25 degree | | 188 | 213 | 2.6 |
| groups of an hour | | 167 | 216 | 2.6 |
| one group | | 369 | 728 | 0.8 |
| trixels of level 6 | | 300 | 499 | 1.1 |
| dense field, masked | | 98 | 198 | 2.8 |
| dense field, no mask | 123 | 72 | 194 | 2.9 |
| dense `std` | | 56 | 111 | 5.0 |
| `mean(rain * cover)` | 39 | 107 | 126 | 4.4 |

From "first" to "now": decoding only kept values; testing `== 0` on bitmaps alone; adding runs in registers
([exact sums](exact-sums.md)); and, in storage, quicker codes and reused zstd contexts ([encodings](encodings.md)).

With one step in each piece, as after hourly ingests, the main job ran at 336 to 359: opening pieces and blocks takes the rest.

## What failed, and wrong guesses

- We guessed over 1,000 million cells/s for the first version, and got 279. At this rate a step of a patch has two
  microseconds, and trixel edges leave many patches part full, so fixed costs count as much as the loops.
- The first shortcut for `== 0` trusted the non-zero bitmap. The random jobs showed at once that minus zero sits in it.
  `Layer.mayHideZeros` now says when the bitmap is enough.
- Two profilers put a third of the time in a hash lookup that takes 4%. It was inlined code charged to the wrong line, and
  `-XX:CompileCommand=dontinline` on the hot loops gave the true picture. Before that we blamed page faults; touching the
  heap first, huge pages and a small young generation did not help.
- Placing cells in groups by runs, and expanding the mask by bands of rows, gave 2% together, within the noise. Dropped.
- A partner much finer than the driver has more blocks under one patch than stay in memory, so each step read them all
  again. The patch is now scanned in windows. With a 1-degree driver on a 0.1-degree partner that gave 1.06 million driving
  cells/s against 0.94 at level 2, and 0.91 against 0.46 at level 1.

## What was left

- An aggregate that mixes the driver's and a partner's values visits every kept cell, and misses our aim of three times the main job's cost.
- A finer partner is decoded whole, though few of its cells are used. `PlainScanner` has no windows.
- Dense fields spend about as long in the exact sum as in all else. Stored ranges of exponents could shorten it.
