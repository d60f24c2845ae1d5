# The row engine

`core/compute`'s package `rows` scans a rectilinear grid a line at a time: a lane of a vector is a column, and loops run through time. [The track's note](row-engine-track.md) has the state and what is next.
This page has the engine's design, its figures, and what was tried.

## Figures

They are nanoseconds of processor a cell for `ScanBenchmark`'s jobs, on a seventh of its trixels at 96 hourly steps, with the rivals in turn in one JVM. They cover opening pieces, the scan and its partial, but no merge.
The machine was an AMD EPYC with AVX-512, **under a load of 25 to 140 on 32 cores,** so only ratios within a row can be trusted, and those to about 20%. Both sides gave the same bits.

Over frames the engine takes 1.1 to 2.5 times as long as `GridScanner`, so only tiles of format 5 take it.

## The design

- **One patch at a time,** not a band of them. A line of a patch is 2,048 values, which is one batch of an `ExpressionProgram`, so formulas needed no new compiler. The price is about 100 ns of calls for each line.
- **Sums are in fixed point.** Straight from codes, float32 takes two limbs of ints, 16 lanes to a vector and with either sign. Packed values take one long about a centre. A formula's values take two limbs of 45 bits,
  and their squares four. The scale follows the values, and a line that no scale holds goes to `Moments` value by value. Nothing throws on a range.
- **Zeros are counted, not visited.** An entry (16 columns at one step) in which every stored value is zero is left out of the registers. Its cells share one value for each row.
- **A partner's condition is tested on the partner's own lines,** once for each of its cells. Each driving cell then takes one word for all its steps.
- **Every other match is a sweep over a ring of the partner's rows.** Sums there are in limbs of ints, which wrap, so a difference of prefix sums needs no spare bits.

## What was tried

Each figure is the engine's ns a cell over frames, with today's path beside it from the same run.

| change | job | before | after |
|---|---|---|---|
| Squares, extremes, and the two terms of `a - b`, straight from codes | dense `std`; dense difference | 3.0 (1.15); 3.4 (1.7) | 1.2 (0.96); 2.4 (2.2) |
| Two vectors in each turn of a register's loop, and NaN as the only mask | dense formula | 3.0 (1.8) | 1.4 (1.4) |
| Tiny helpers in those loops, **without** an `inline` command | dense formula | | 4.5, and 1.9 GB allocated a job |
| No bounds checks | dense difference; dense window | 3.9; 13.7 | 4.0; 14.4 |
| Sweeps in limbs of ints in place of doubles, and no cache of decoded lines | dense window; radius | 12.1 (4.1); 7.2 (2.1) | 13.6 (5.7); 5.4 (2.6) |

- A turn of a register's loop had 35 instructions for 8 cells, of which 10 were vector ones. The rest find the slot, check bounds and poll for safepoints. So a loop must take 16 cells a turn.
- A row of a sweep's ring, with all its steps, is 26 KB as doubles. Three of them and their sums overflow the first cache, where today's canvas of one step fits. A pool of 8 MB of decoded lines was worse still: commit 5785de9d has it.
  Without it, each line is decoded three times, for the patch and its two neighbours. That is now a quarter of a dense window's time.
- A wrong guess was that a pass over a register costs about 0.1 ns a cell. It costs 0.2 to 0.45.
