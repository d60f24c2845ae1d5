# Stencils for joins between grids

## The problem

`window`, `offset`, `nearest` and `radius` between two grids took the general path. An independent check measured 87 ns of processor time
for each driving cell under a 3 x 3 window, and 255 ns under `nearest` or `radius`. The main job took 0.56 ns there, and a tuned peer 1.3 ns.
The general path builds objects and exact sums for each cell at each step, and searches a tree for partners that never change.

The aim was twice the peer's speed, and half of it the least that counts. **Only `nearest` has passed that floor.**
[The figures](../measurements/peers.md#neighbourhoods-quantiles-and-many-groups) are with the peers'.

## The choice

A *stencil* says where the partners of one driving rectangle lie. It follows from the two grids' axes, and is kept in the rectangle's layout.
At each step the partners are copied into a *canvas*, and the stencil is swept over it. What comes out is an array by place, which the existing filters and collectors read.

- **A separable match needs no stencil.** Most rectangles of `nearest` map rows to rows and columns to columns, so they use the `cell` match's bitmaps.
  It is not always so: the nearest row leans toward the pole as the longitudes differ, all cells of a pole tie, and `km` may cut corners off.
- **Distances are estimated from tables of the axes.** The exact rule is asked only within two millimetres of a tie or of the limit.
- **Sums stay exact.** The frames' headers bound the values and give a power of two that divides them. That proves plain doubles exact for nearly all
  float32 data. Packed values are split in two, and anything wider goes to `ExactSums`.

## What each step gained

Processor seconds of the node for 622 million cells, on a machine with a load of 40 to 90. Single runs, good to about a third.

| step | window | offset | nearest | radius | dense window, a quarter as many cells |
|---|---|---|---|---|---|
| The peer | 0.55 | 0.38 | 0.44 | 1.53 | 0.25 |
| Stencils over whole canvases; an offset as a row map | 2.86 | 2.16 | 0.61 | 5.14 | 1.78 |
| Frames indexed once, rows of zeros skipped, boxes built directly, and runs by permutation | 2.24 | 2.14 to 2.22 | 0.55 | 3.59 | 1.26 |

The second row's changes were made together, and were not timed apart. In profiles, building a window's stencil fell from about 12% of the dense job to 2%.
The search for nearest partners fell from 24% of its job to under 1%, once a whole row was settled from its two extreme columns. The sums of runs fell from 39% of `radius` to 24% of a smaller total.

A join over several steps sweeps each of them anew. For a mean within 12 hours of a dense field, which is up to 25 steps, that took 79 ns a cell against the general path's 113.
So a join with more steps takes the general path, whose cost grows only with their logarithm.

After the comparison with the peer, thresholds on a stencil's values got a loop of their own, and zeros came to be found only when a collector asks. Those steps had been 18% of `radius` in a profile. The gain was not timed.

## What failed, and wrong guesses

- **We expected 1.3 ns a cell from the second step, and got 3.6.** We had counted a vector's load and store as a cycle or two. In these loops each took over a nanosecond,
  perhaps because a step passes through eight arrays of 16 kB, and the first cache holds three. The profile is flat, and no loop has over 13%.
- **An offset gained nothing** from taking its values from a canvas. Only 12% of the rain's cells are wet, but 34% of its rows of 64 are, and 10% have a missing cell.
- **A third vector species broke all the others.** One loop loaded half a vector of ints. Alone it compiled well. Beside the other loops it made a call inside the Vector API
  megamorphic, and the main job's loops never stopped allocating. `VectorTakeOverTest` caught it. The loop now looks its lanes up in a table.
- **A frame of classes gave another step's values.** Its codes lie in a buffer that the next frame uses again, and the index kept them. The benchmark's check of
  every answer caught it, and the random tests had not, so they now draw such masks.
- Not built: a cache of stencils between jobs. Those of a 30 km radius on a global grid of 0.1 degrees would take about 400 MB.

## What is left

The peer makes two passes over a row, and we make about ten. To match it, a window would have to go from packed codes to a group's sum in one loop, on the octets that are wet.
A `radius` is also searched for in every job, which is a tenth of its time on four days, while the peer's map is made untimed.

[A later profile](rims-and-strips.md) showed that the time lay elsewhere.
