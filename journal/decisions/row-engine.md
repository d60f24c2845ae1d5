# The row engine

The row engine scans a rectilinear grid a line at a time: a lane of a vector is a column, and loops run through time. **It lost to `GridScanner` on most jobs, and is in git history only:**
the package `rows` of `core/compute`, in commit 36f83173. [The track's note](row-engine-track.md) has the state and what is next.

It gave `PlainScanner`'s bits on random jobs, over frames and strips, in long and short patches, with both vector widths and with the scalar fallbacks. It never ran on a node.

## Figures

They are nanoseconds of processor a cell for `ScanBenchmark`'s jobs, on a seventh of its trixels at 96 hourly steps, with the rivals in turn in one JVM. They cover opening pieces, the scan and its partial, but no merge.
The machine was an AMD EPYC with AVX-512, **under a load of 25 to 190 on 32 cores,** so only ratios within a row can be trusted, and those to about 20%. Both sides gave the same bits.

The benchmark is `prototypes/turns` in commit 13a4eb68. No peer, no whole job and no Intel processor was timed.

| job | `GridScanner`; the engine, over frames | the engine's time over strips, as a multiple of `GridScanner`'s over frames: AVX-512; AVX2 |
|---|---|---|
| The main job, plain rain | 0.90; 1.24, and on a quieter machine 0.33; 0.62 | 1.7; 1.6. Rain stays in frames. |
| The main job, real-like rain | 0.76; 1.06 | 1.7; 1.8. Likewise. |
| Packed, masked | 1.31; 1.80 | 1.5; 1.6 |
| Dense float32, masked | 1.30; 1.72 | 1.4; 1.6 |
| Dense `a - b` | 2.2; 2.4 | 1.0; 1.2 |
| Dense `std`; `max`; a long formula | 0.96; 1.18. 1.84; 2.00. 1.37; 1.44 | |
| Rain: weighted; times a partner; by hour | 0.93; 1.25. 1.05; 1.82. 1.33; 1.82 | |
| The mean of 3 x 3: rain; dense | 3.0; 7.8. 5.7; 13.6 | |
| An offset; a mask within a radius | 2.5; 5.6. 2.6; 5.4 | |
| The greatest of 3 x 3 | 12.2; **9.7** | |
| The main job in patches of one step | 2.7; 7.0 | |

Each is the least of its later runs. Rows come from different runs.

**Its one clear gain is a join that reduces several steps.** `GridScanner` reduces each of those steps anew for every driving step.

| a join that reduces | `GridScanner`; the engine | |
|---|---|---|
| 3 steps; 7 steps; 25 steps, of one cell | 35; 16. 67; 19. 166; 34 | With AVX2: 21; 14 and 39; 17 on rain, and 205; 48 |
| The greatest of 7 steps | 25; 14 | |
| 3 x 3 cells at 3 steps | 31; 19 | With the scalar fallbacks it is **slower:** 37; 73 |
| A radius at 3 steps | 63; 35 | |
| 3 steps, in patches of 4 | 43; 44 | No gain in folded lines |

## The roofline of the main job

In turn on the same files, the prototype took 0.46 on plain rain and 0.27 on real-like rain, and release 0.3.0 took 0.74 and 0.48. But only the second opens pieces, lays out groups, writes partials and merges them.
By the profile below that is a fifth or more of its time. So the prototype is about 1.3 to 1.4 times as quick, not twice.

| plain rain, from profiles taken side by side | `GridScanner` | the engine | the least, by estimate |
|---|---|---|---|
| Copying and checking blocks | 0.07 | 0.07 | 0.07 |
| Decoding the rain, and adding it | 0.15 | 0.31 | 0.12 |
| The mask: decoding, testing and carrying it | 0.07 | 0.17 | 0.04 |
| Folding columns into groups | 0.03 | 0.06 | 0.03 |
| Pieces, layouts, partials and the calls between | 0.09 | 0.18 | 0.05 |
| All | 0.41 | 0.79 | 0.31 |

The last column takes the prototype's strips and loops, and today's cost for what it lacks. So a perfect engine would scan about a third more quickly than today's path, and a whole job would gain less.
The engine's column was taken before the partner's words were carried for a whole patch at once. The gain of that was not told apart from the noise.

## An open fault: the take-over

The engine's five sets of vector loops are compiled in about 2 s by themselves. All 23 sets of the product take over in 10 s when one thread runs them in turn.
But when `VectorKernels` warms them all up together, six to eight sets still allocated after 25 s more, in three runs of three at a load of about 35. `prototypes/turns/Take2.java` in commit c80707ef shows where.
Among them were older sets: `CodeUnpacker`, `PointLoops`, `CurveLoops` and once `OctetLoops`. So an engine that is used could slow jobs that never reach it.

The cause was not found. Nearly all the allocations are of ints or floats, so the likely one is the engine's half vectors of those. They spoil the type profiles that all loops share inside the Vector API.
The same trial without the engine's sets was not run. Try whole vectors only, with even and odd lanes apart, as the prototype has them.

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
- In patches of one step the time goes to what is done once for a patch: a third to the partner's words, which are built anew for each step, and a twelfth to choosing the loops. The prototype had neither cost.
- Four limbs of squares in one loop were more than the JIT would inline, so those loops never took over. Only the take-over test showed it. Two loops of three limbs do.
- The tests' archives are cut into ingests of six steps on average, so they seldom had a patch that is not folded. `RowScannerTest` now cuts long ones.
- A wrong guess was that a pass over a register costs about 0.1 ns a cell. It costs 0.2 to 0.45.
