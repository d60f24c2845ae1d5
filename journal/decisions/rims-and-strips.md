# Rims, strips and bytes: stencils again

## The problem

With [stencils](stencils.md), a 3 x 3 window, an offset and a radius still ran at 0.19 to 0.36 of the tuned peer's speed. We had written that a window needed one loop from packed codes to sums.
A profile showed that this guess was mostly wrong. Sweeping and summing were a quarter of a sparse window's time. **Filling the canvas was 45%, and 56% for a dense field.**
Most of that went to the 200 cells that lie in the eight neighbouring patches. Each took about 20 ns, since it was decoded alone from a frame that had left the processor's cache.

## The choice

- **Rims.** When a patch is first needed, the cells along its outline are decoded for all its steps, and only those are kept. The block is read a second time when the patch's own turn comes.
  That costs a copy and a checksum, and saves holding every neighbour's block.
- **Strips.** A canvas of floats has NaN for missing cells. One loop runs down 16 columns with a running sum and count, and only over the rows in which a partner is not zero.
  It writes straight into the expression's input. The sums of a band of rows then stay in registers, and all other cells are only counted.
- **Bytes for masks.** A condition on a radius's mean of classes becomes, for each count of partners, a range of sums. The classes' binary digits come from the same cached
  tests as any mask's condition. One permutation of a vector of prefix sums then serves 64 cells.
- **Periodic runs.** On an evenly spaced global partner, a cell's runs depend only on its gap to the next column. At 0.1 and 0.25 degrees there are five gaps, so five cells of a row are measured, and not 64.

Scaled or float64 fields, `min`, `max` and joins over several steps take the earlier path, and are no faster.

## What each step gained

Processor seconds of the node for 622 million cells, without compiling. The machine's load was 130 to 290, so these single runs are good to about a fifth. Where there were two, both are given.

| step | window | offset | dense window | radius |
|---|---|---|---|---|
| Before | 2.53 | 2.02 | 5.75 | 3.59, on another day |
| Rims and a canvas of floats; bytes for masks | 1.88 | 2.17 | 3.46 | 2.15, 2.24 |
| Strips straight to the sums, rims on the needed sides alone, and a sweep without counts where nothing is missing | 1.67 | 1.13, 1.35 | 2.85, 3.38 | |
| Periodic runs | | | | 1.46 |

The parts of one row were not timed apart. Last, a count or a condition that a block's bounds settle came to read no block. That had been 7% of the dense window in a profile.
[The comparison with the peer](../measurements/fourteen-shapes.md) has all of them.

## What failed

- **Rims alone gave an offset nothing.** It decoded four sides and needed two, and a third of its time lay after the canvas.
- **A vector loop that copied full rows stopped the whole set from taking over**, in most runs but not all. The JIT left a load as a call that allocates, so the scalar loops stayed,
  and a dense window took 9 s. We saw it only because we timed it again. With `System.arraycopy` the set took over in ten runs of ten, with AVX2 and AVX-512.

## What is left

By our count a dense window needs about 3,000 cycles for a patch's step, which is 0.4 s for the job, and reading its block once costs about as much. We are at over three times their sum.
The profile is flat again: rims take three tenths, and placing, sweeping and summing about an eighth each. Java cannot align an array to a cache line, so most vectors touch two.
