# The row engine and piece format 5: where to start from

The aim was one engine for rectilinear grids, in place of today's fast paths, and a block that suits it. The track's folders are `core/compute` and the codecs of `core/piece`.

## State

**The engine and format 5 were built, and are exact, but they are not in the product.** The engine is slower than `GridScanner` on most jobs, so nothing could be deleted. Both are in git history.

| part | state | commit | page |
|---|---|---|---|
| Dense group state, whole groups finished at the holder, results packed tighter | In the product | | `groups-and-packing.md` |
| Piece format 5: strips, for smooth fields only | In history. No release reads it, so it is still open to change. | aaf3c8ae | [strips](strips.md) |
| The row engine, for every shape that `GridScanner` has: 6,700 lines | In history | 36f83173, which has an earlier state of the strips | [the engine](row-engine.md) |
| Regridding and running values in the engine | Tried, and 2 to 3 times slower than `series` | | `groups-and-packing.md` |
| Moving windows, shared histograms, pairs and running values, in the engine that we have | In the product: 1.2 to 11 times as quick. The main job gained 2%. | | [the slowest shapes](slowest-shapes.md) |
| Deleting the old fast paths | Five were switched off in turn, and each still gains. | | [the same](slowest-shapes.md#which-fast-paths-still-earn-their-lines) |
| Opening pieces, layouts, partials and idle cores | Profiled warm, cold and on real machines: about 1.5% gained, and shorter last turns. Direct reads were deleted. | | [around the loops](around-the-loops.md) |
| A node of one core warm in 10 s | Not begun, and not measured again | | |

Commit 934f32e9 is the whole product with an earlier state of both in it. Commit 76af8934 took them out, so revert that one before merging the others.

**The engine cannot meet the target for the main job, and the prototype promised more than it held.** Its figures left out opening pieces, layouts, partials and the merge, which today's included.
[The engine's page](row-engine.md#the-roofline-of-the-main-job) has the sums: by estimate, a perfect engine would scan about a third more quickly than today's path.

Two faults must be dealt with before either comes back.

- **The engine's vector loops keep older ones from taking over.** `VectorTakeOverTest` fails. See [the engine's page](row-engine.md#an-open-fault-the-take-over).
- No checksum covered a piece's format number, and one flipped bit turns 4 into 5. The simulation's seed 82 found it. The engine's commit has no fix for that.

## What is next

1. **Take the shapes that are still slow:** quantiles by cell over many tiles, fine groups, and windows in space. [Their page](slowest-shapes.md#what-is-left) says where the time goes.
2. **For the main job, time its start and its end on a quiet machine.** The scan has about a quarter of its time to give, no loop has over 7% of it, and [all the work around the loops](around-the-loops.md) is about 13% of a warm node's.
3. **Bring the engine back only for the bytes of smooth fields,** which strips cut by a fifth. Leave sparse fields and masks to `GridScanner`. Set it beside `GridScanner` after each of these, and stop if it does not gain:
   - Mend the take-over.
   - Walk a band of patches together, as the prototype does. That shares a line's calls among them, and a window then decodes each line once, not three times.
   - Test a mask in frames as bitmaps, as `LayerCondition` does, and transpose only the outcome. Keep the outcome across patches of one step.
   - Generate one loop for a formula, from codes to sums. Each pass over a register costs 0.2 to 0.45 ns a cell.

Measure on a quiet machine, and on an Intel one. All figures so far come from one EPYC under a load of 25 to 190.

### The order of deletion

Delete a row when the engine is at least as quick on its jobs in `ScanBenchmark`, on both widths. Lines are those of release 0.3.0.

| jobs | what goes | lines |
|---|---|---|
| Dense fields | All of `dense`; `DenseCollector`, `StripCollector`, `PartnerUpsampler`; `OctetAdder` and its loops | 2,700 |
| Windows, offsets, `nearest` and `radius` | `stencil`'s canvases, reducers, rims and loops, but not its finders; `BoxCollector`, `BoxTotals`, `CommonZerosCollector`, `StencilValues`, `IndexedFrame` and its helpers | 3,200 |
| Sparse fields | The rest of `grid`; `SparseAdder` and its loops | 2,900 |

`series` keeps `RowMap`, `CellLink` and `CarryLoops`. The point and plain scanners keep `PartnerGrid`, `PatchFootprint`, `CellMatcher` and `LayerCondition`.
The draft of format 5, with plain strips for sparse fields and planes for classes, is in this page as of commit bec10f42.

## The prototype

It is `prototypes/rows`, in git history only. Commit 9919c896 has its fourteen shapes on the whole globe. Commit 2512942f has the trials below, and keeps only the masked mean working:
`peers/gen_small.py` makes the data, and `turns.py` runs variants in turn. The trials settled three things: fold rows into a line when a block has 16 steps or fewer; do not predict from the step before;
and dense float32 needs no layout of its own for AVX2.

### How it was measured

The job is the mean by degree under a clear sky, on 900 x 1,800 cells at 32 steps, cut by real trixels. Figures are nanoseconds of processor a cell, as medians of 15 runs with the rivals in turn.
The machine was an AMD EPYC with AVX-512, **under a load of 60 to 270 on 32 cores.** Single runs lay within about 25% of their median, with a few far slower. Trust no difference under 10%.
"AVX2" is `-XX:UseAVX=2` on that machine. Every answer of the prototype had a brute-force answer's bits.

"Today" is release 0.3.0's `ChunkScan` and `ChunkMerge` on the same files, from pieces in memory; only its count of cells was checked. It also opens pieces and serialises partials, which the prototype
does not, so the ratios flatter the prototype. Neither side has a network, and no peer was run. Blocks are 128 columns wide unless it says otherwise; the product's patches have 64.

### Blocks of few steps

Each pair is AVX-512, then AVX2. Both engines keep their sums across a trixel's tiles. Smooth fields are predicted from above only.

| steps | field | today | a row in a strip | folded | bits a cell: today, a row, folded |
|---|---|---|---|---|---|
| 32 | plain rain | 0.74; 0.86 | 0.32; 0.50 | | 3.16, 3.10 |
| 16 | | 0.85; 0.95 | 0.49; 0.69 | 0.47; 0.60 | 3.18, 3.09, 3.07 |
| 8 | | 1.15; 1.17 | 0.65; 0.94 | 0.46; 0.61 | 3.21, 3.11, 3.06 |
| 4 | | 1.29; 1.54 | 0.95; 1.23 | 0.52; 0.70 | 3.28, 3.18, 3.06 |
| 1 | | 2.68; 2.78 | **2.88; 3.80** | 0.98; 1.28 | 3.71, 3.32, 3.16 |
| 32 | dense float32 | 1.29; 1.44 | 0.64; 1.11 | | 19.5, 17.3 |
| 16 | | 1.40; 1.68 | 0.77; 1.47 | 0.80; 1.42 | 19.5, 17.1, 17.3 |
| 8 | | 1.64; 2.00 | 1.02; 1.92 | 0.84; 1.49 | 19.5, 16.9, 17.4 |
| 4 | | 2.06; 2.38 | 1.55; **2.52** | 1.00; 1.69 | 19.6, 16.8, 17.9 |
| 1 | | 3.76; 3.97 | **4.50; 7.17** | 2.07; 2.71 | 20.0, 17.1, **20.8** |
| 32 | real-like rain | 0.43; 0.50 | 0.21; 0.29 | | 1.30, 1.22 |
| 4 | | 1.07; 1.18 | 0.83; 1.07 | 0.38; 0.51 | 1.43, 1.22, 1.21 |
| 32 | packed | 1.32; 1.50 | 0.63; 1.15 | | 13.6, 11.1 |
| 4 | | 2.65; 2.82 | 1.60; 2.68 | 0.95; 1.67 | 13.7, 10.6, 11.4 |

Today's bits include headers and indexes. Without folding, one step is up to 1.8 times as slow as today, and four steps with AVX2 gain nothing. Those datasets cannot have long tiles, so the engine could not
replace the old paths. Folded, every case beats today, by 1.2 to 2.8 times. At 16 steps folding gains little, but one rule is simpler than two.

Folding costs smooth fields bytes: 6% at four steps, and 22% at one, which is 4% more than today. The likely causes are a strip's wider first row, one width for many rows, and padding at the trixel's edge.
A wrong guess was that merging each tile's groups made up the rest of the time. Keeping the sums across tiles saved only 0 to 12% at four steps.
Blocks of 64 columns were within a tenth of these at four steps. Blocks four times as tall saved 10 to 14%, which is not worth another shape of patch.

### The agreement with long tiles

- Choose a tile's size for the sake of pieces and placement. The engine needs no least number of steps, so do not lengthen fine grids' buckets for it.
- A patch stays an aligned rectangle of 32 by 64, with at most 32 steps. A long tile cuts its steps into runs as long as they can be, of even length where possible, and the same for every patch of a piece. Its compaction does so too. With 16 or more, a scan is within about 1.5 times its best.
- A long tile's cut of a partner goes through `PieceSplitter` and `Layer`, and never reads frames itself. In format 5 that cut decodes and writes again, so time it again then.
- Ask for fewer bytes by a flag to the writer, and do not depend on the layout of differences. Format 5 replaces those on rectilinear grids. Long tiles written in format 4 are rewritten like any other piece.

### Dense float32 with AVX2

On a Xeon the prototype had taken a third more time than today's engine. Here it took less. These trials ran together, with prediction in time.

| with AVX2 | ns a cell |
|---|---|
| Today | 1.35 |
| The prototype (0.63 with AVX-512) | 1.17 |
| Both halves of a strip in one loop | 1.10 |
| The checksum after decoding (with AVX-512 that is worse: 0.74) | 1.07 |
| Both of those | 1.00 |
| Both, and sums in ints where values span two exponents | 0.98 |
| Both halves, and: one width a strip; 64 columns; no bounds checks | 1.03; 1.02; 1.04 |

Two more gained nothing, against 1.14 in their own run: unpacking by permuting ints in place of bytes (1.22), and a counted loop for the sums (1.22). So the shuffle of bytes, the first suspect, is not the cause here.
The time goes 39% to unpacking, 29% to opening blocks (the checksum, the first touch of memory and filling the sheet), and 17% to sums. The best trial saves 16%, where the Xeon needs 25%.
So **measure on an Intel processor before `dense` is deleted.** Still untried: one loop that unpacks and sums, and packing each lane's bits through time, which needs no shuffle but changes the format.

**Prediction from the left is the real risk with AVX2.** Real smooth fields need it for their bytes, and it takes away the whole gain. These blocks are 64 columns wide, with no prediction in time.

| AVX-512; AVX2 | today | from above | from above and the left | its bytes |
|---|---|---|---|---|
| dense float32 | 1.19; 1.48 | 0.61; 1.12 | 0.87; **1.52** | 4% fewer |
| packed, from two runs | 1.22; 1.46 | 0.63; 1.27 | 0.73; **1.53** | 7% fewer |

So the writer should take it only where it saves about a tenth; the prototype asks 4%. The sizes of real fields have not been measured under that rule.

The loops are close to the JIT's limits. Adding a range of steps and folding to the loop for pairs took that 0.73 to 1.54, and 1.53 to 2.50. A copy without them was quick again, and the cause was not found.
Other figures here come from the larger loops, so they may be too high. Keep one small loop for each case, and time each.

### One step of a predicted block

A job of one step was run for each of the 32 steps. Times are for each cell of that step, with AVX-512. Each pair is dense float32, then packed.

| prediction | one step | all steps | bits a cell | real smooth fields, over shuffle and zstd |
|---|---|---|---|---|
| Today's frames | 18.7; 17.0 | | 19.5; 13.6 | |
| From the step before, decoding up to the step | 14.6; 12.1 | 0.65; 0.64 | 16.2; 10.9 | 0.880 |
| Restarts every 8 steps | 15.2; 11.8 | 0.84; 0.73 | 16.0; 10.6 | 0.885 |
| Restarts every 4 steps | 16.8; 13.1 | 0.91; 0.79 | 16.0; 10.5 | 0.879 |
| **Not from the step before** | **11.0; 9.5** | 0.63; 0.66 | 17.3; 11.1 | 0.882 |

Restart points do not speed one step up, and slow whole scans, probably since each adds two runs to every strip, and a run must be parsed even to be skipped. Their finer widths are what saves bytes.
With AVX-512 the risk was smaller than feared, because today's one step also reads and checks the whole block.
With AVX2 the choice matters more. Today takes 19.7 and 18.7; prediction in time 26.8 and 22.6, with or without restarts every 8; and none 20.5 and 17.4, which is level with today.
Plain rain takes 5.8 against today's 8.2, and with AVX2 8.7 against 8.9. Half of a dense step's time goes to opening the block, with its checksum. Joins from swaths and splits were not timed themselves.


Dropping the step before costs 6% and 2% on the synthetic fields, and nothing on the eleven real smooth ones. GFS's accumulated rain goes from 0.84 to 0.97, which is today's size.
In return, steps may differ in packing, and a folded strip needs no resets. **None of the real fields is an hourly smooth one.** Measure such a field before the format is closed.
Prediction from the left must stay: without it the real fields take 0.959.
