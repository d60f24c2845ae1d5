# The row engine and piece format 5: where to start from

The aim is one engine for rectilinear grids, in place of today's fast paths, and a block that suits it. A lane of a vector is a cell, loops run through time, and sums are in fixed point.
The track's folders are `core/compute` and the codecs of `core/piece`. **No product code exists yet.** This page settles three risks by prototype, drafts the format, and divides the work.

The prototype is `prototypes/rows`, in git history only. Commit 9919c896 has its fourteen shapes on the whole globe. Commit 2512942f has the trials below, and keeps only the masked mean working:
`peers/gen_small.py` makes the data, and `turns.py` runs variants in turn.

## Decisions

1. **Fold rows into a strip's 32 slots** when a block has 16 steps or fewer. Long tiles alone are not enough.
2. **Do not predict from the step before.** There are then no restart points, and any step is found by arithmetic.
3. **Dense float32 needs no layout of its own for AVX2.** The loss seen on a Xeon did not appear on an EPYC, but it is not disproved. Fields that are predicted from the left are only level with today there.

## How it was measured

The job is the mean by degree under a clear sky, on 900 x 1,800 cells at 32 steps, cut by real trixels. Figures are nanoseconds of processor a cell, as medians of 15 runs with the rivals in turn.
The machine was an AMD EPYC with AVX-512, **under a load of 60 to 270 on 32 cores.** Single runs lay within about 25% of their median, with a few far slower. Trust no difference under 10%.
"AVX2" is `-XX:UseAVX=2` on that machine. Every answer of the prototype had a brute-force answer's bits.

"Today" is release 0.3.0's `ChunkScan` and `ChunkMerge` on the same files, from pieces in memory; only its count of cells was checked. It also opens pieces and serialises partials, which the prototype
does not, so the ratios flatter the prototype. Neither side has a network, and no peer was run. Blocks are 128 columns wide unless it says otherwise; the product's patches have 64.

## Blocks of few steps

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

## Dense float32 with AVX2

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

## One step of a predicted block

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

## A draft of format 5's block

Only the content of a rectilinear patch's layer changes. The header, directory, index, trailer (the content's length if it is a Zstandard frame, and CRC32C) and the rule for
compressing stay. Point patches keep their frames. The strips are those of the prototype's `Block.java`. The header is rearranged, and what is marked *new* has never been written or read.

A patch of *S* steps has *F* rows in a *line*, where *F* is the greatest power of two with *F S* ≤ 32. Row *r* of a line at step *t* is slot *r S* + *t*.
A *strip* is 16 columns of a line, so a line has four. A *word* has a bit for each slot, and is stored in ⌈*F S* / 8⌉ bytes. A *mask* is 16 bits, one for each column. Lines without a cell are left out.

| field | type | |
|---|---|---|
| form | byte | Bits 0-1: plain, predicted from above, predicted from above and the left, or classes. Bit 2: pairs. Bit 3: there are missing cells. Bit 4: there are low halves. The rest must be 0. |
| codings (*new*) | a byte of their number, and each | A uint32 of its steps; a byte, the coding, with bit 7 for packed; the least and greatest code as signeds; for coding 9, a step and an origin; if packed, a scale and an offset. Those four are float64. Each step is in exactly one. |
| layout | 1 to 4 bytes | Plain: the shift of the strips' bases, or 32 for none. Predicted: a word of the slots that start a new width. |
| length of the missing | varint | With bit 3. |
| missing | for each line | A byte: in the low four bits the strips that vary, in the high four those that are constant; both mean all missing. A constant strip has a mask. A varying one has a word, and a mask for each of its bits. |
| length of the lines (*new*) | varint | With bit 4. |
| lines | for each line | A byte with a bit for each strip that has codes, and those strips. A cell that has no code and is not missing is +0. |
| low halves (*new*) | for each strip with codes | A byte of shift, a byte of width, and so many bits for each code, slot by slot, padded to a byte. |

| strip | bytes |
|---|---|
| Plain | A tag: the width, plus 64 if one mask follows, or plus 128 if the cells vary. A byte of base, if the block has bases. If they vary: a uint16 length, a word of the slots with codes, and for each a byte that picks one of the 242 masks with up to two edges, or 0. Then the offsets, slot by slot. Masks picked by 0 lie at the strip's end, backwards. A code is its coding's least + (base << shift) + offset. |
| Predicted | For each run of slots: a tag with the width, plus 64 if a new mask follows. Then each slot's errors plus 2^(width - 1), padded to a byte. A code is the one above it at the same step, plus its error; or, in the second form, plus all errors so far in its row. Above the first row is the coding's least. The first row's slots are runs of their own. A cell without a code has no error. |
| Pairs | For codes of 16 bits and an even *S*. A lane holds steps *t* and *t* + *S* / 2, and sums wrap at 16 bits. Slots then go by half, row and step. |
| Classes | A byte with the number of planes, and each plane after a varint length. A plane is plain lines of one slot, whose codes are the cells' words of that bit of the Gray code. |

Widths are 0 to 26, 28 or 32, so that a code lies within four bytes. Arithmetic on codes wraps at 32 bits.

| coding | a code stands for |
|---|---|
| 0 to 6 | As in a frame, so negative whole and decimal numbers need nothing new. Coding 6 has the sign last, which suits plain strips of both signs. |
| 8 (*new*) | The float32 with the bits `code ^ (code >> 31 >>> 1)`. Codes rise with values, so prediction, thresholds, extremes and quantiles work on them. Minus zero is -1. `Sizes.java` reads such blocks back. |
| 9 (*new*) | The float32 nearest to `code * step + origin`, as in a stepped frame of differences. The sizes of real fields above depend on it. |
| 10 (*new*) | The float64 mapped as in 8, in 64 bits. The lines hold its high 32 bits, and the low halves the rest, less their common trailing zeros. A whole number beyond 32 bits is stored so too. |

Settle these before the format is closed.

- **Packing changes from file to file,** so a block has several codings. With no prediction in time, their codes never meet. The prototype has one coding a block.
- **Cells outside the tile.** The rows of a line differ at a trixel's edge. The prototype stores their real values in predicted strips. The product has none, so it must store an error of 0, and take the words from the footprint.
- **The folded first row** costs bytes (see above). Try a base for each strip of the first line.
- **Odd steps** have no pairs, which cost 26% in an earlier trial. Steps such as 5, 9 and 17 leave up to half of the slots idle, but cost no bytes.
- **Loads run up to 64 bytes past a strip.** The reader must copy a block with that slack, or prove that the mapping has it. Lengths come from the block, so fuzz them.
- **Seven of the eleven real smooth fields are ingested as points,** and were measured as rectangles. They gain nothing from this block. Keep the writer of differences until points have an answer.

## Between a source of rows and the engine

This is a sketch, drawn from the prototype's `Layer.Rows`. It belongs in `core/piece`, and has no vector in its signatures. All arrays are the engine's own.

```java
/** One layer of the patches that lie side by side in a band of 32 rows, at up to 32 steps. A cursor, for one thread. */
interface RowSource {
    Slots slots();             // F, S, pairs, and the visible steps; fixed for the band
    List<Coding> codings();    // for each: its slots, kind, least and greatest code, packing
    int nextLine(int[] valid); // moves on, sets each cell's word of slots with a value; the first row, or -1
    void decode(int wanted, int[] live, Sheet sheet);
    void close();              // nothing of the band may be used before this returns
}
```

- `live` has a word for each strip. It comes with the slots that the job keeps, and leaves with those of them that have a code. A cell that is valid and has no code is +0.
- `wanted` is the same for the whole band. A predicted source decodes those slots in every line, since the next line needs them, and the engine must not write to its sheet.
- A `Sheet` is `int[(strip * slots + slot) * 16 + lane]`, with a second array for low halves. Patches of a band whose steps or codings differ go to different sources.
- **The engine picks its loops from the codings' bounds,** once for a band: the quantum, one limb or two, and ints for two exponents. Where no loop is proved exact, it decodes to doubles and adds to `Moments`. It never throws, as the prototype does.
- `BlockRows` reads format 5. `FrameRows` reads formats 3 and 4 through `FrameReader`, and transposes bitmaps into words. It stacks the one-step patches of a live feed, up to 32, since `TileInput` has them all. `StageRows` serves stages. None of the three adds or filters.
- A shape that cannot work on folded lines may take a line's rows one at a time, as ranges of slots. Only the masked mean was prototyped folded.
- `Layer` stays for `PlainScanner`, `PointScanner` and `CellHashes`. Over a new block it decodes one step at a time. Give it a plain scalar decoder of its own, so that the oracle shares no loop with the engine.

## Parts 2 to 5, in three lanes

Each lane owns its files, with their tests. Other lanes ask for changes. First land `RowSource` (lane B) and `GroupSink` (lane A) alone, as two small commits.

| lane | owns | in order |
|---|---|---|
| **A: groups** | `compute/state`, `exact`, `quantile`, `wire`, `scan`, `reuse`, `series`, `ChunkMerge`, a new `compute/groups`, and the node's `query/merge` | 1. `GroupSink`: runs of columns with a count and fixed-point sums, which `ScanState` turns into `Moments`. 2. Dense pages by key, in place of `PagedIndex`'s numbering; partials by page, behind format 9. 3. Whole groups finished at the holder, for every aggregate. 4. The sinks for each step, each cell and quantiles. 5. Regridding and running values on `RowSource`, and then delete `series`. |
| **B: blocks** | All of `core/piece`, the node's `maintenance/compaction`, `docs/storage-format.md` | 1. `FrameRows`, timed. 2. The writer and scalar reader, with a round-trip property and the fuzzer. 3. `BlockRows`. 4. Write from frames in one place, which `StagedPatches`, `StepStack` and `PatchSlicer` call; time loading and splits. 5. `PieceFormat.V5` behind format 9. 6. Compaction rewrites old pieces. |
| **C: the engine** | A new `compute/rows`; `grid`, `dense`, `stencil`, `cell`, `eval`, `stage`, `ChunkScan`; the node's `query/warm`; `scripts/jvm.options`; `docs/compute.md` | 1. `RowScanner` for counts, sums, squares and extremes, with `cell` joins, first in `ChunkScan.fastestScanner` and in `RandomJobsTest` on both widths. 2. Formulas and pairs, through `LoopGenerator`. 3. Offsets, windows, `nearest` and `radius`. Delete as below. |

Things that the reading turned up:

- A whole group may be finished only if no other partial can touch it. `WholeGroups` has that rule for quantiles. Summaries (`DayReuse`, `ScanState.addGroups` and `subtractGroups`) need unfinished `Moments`, so a scan that keeps a summary must not finish groups.
- Compaction and splits copy frames today, and encode nothing. With strips they must decode and write again, so the writer's speed bounds them too. It must be deterministic: `PieceCompactor` promises the same bytes from the same pieces.
- `CellHashes` must give a cell the same hash in both formats, or `DerivedPiece` cannot verify a rewrite. `BackupHolds` keeps the old pieces, so a rewrite can double the space for a week. Pace it.
- `FrameReader` leaks into `PartnerGrid`, `RowMap`, `StageLayer` and `LayerCondition` (by `StoredFrames`). `Layer.frame` may already be null, which lets format 5 land before the engine, though slowly. Do not write format 5 by default until C1 is in.

### The order of deletion

Delete a row when the engine is at least as quick on its jobs in `ScanBenchmark`, on both widths. Lines are today's.

| after | what goes | lines |
|---|---|---|
| C1, B3 | `ColumnTotals`, `ColumnSums`, `TermSums`, `LinearSum`, `ThresholdRange`, `ClassCounts`; then, by lane B, `OctetAdder`, `SparseAdder` and their four files of loops | 2,250 |
| C2 | All of `dense`; `DenseCollector`, `StripCollector`, `SparseCollector`, `ProductCollector`, `PartnerUpsampler` | 1,950 |
| C3 | `stencil`'s canvases, reducers, rims and loops, but not its finders; `BoxCollector`, `BoxTotals`, `CommonZerosCollector`, `StencilValues`, `IndexedFrame` and its helpers | 3,200 |
| C3, A4 | `GridScanner`, `GridPipeline`, `GridStep`, the filters, the other collectors, `WholeGroups` | 1,400 |
| A5 | `series`; then, by lane C, `RowMap`, `CellLink` and `CarryLoops` | 1,900 |

That is 10,700 lines, so the new code may have 5,700. `PartnerGrid`, `PatchFootprint`, `CellMatcher` and `LayerCondition` stay, since the point or plain scanner uses them.

**The largest open risk is `FrameRows`.** Once the first row goes, pieces that are not yet rewritten scan through it, and its speed has not been measured. Time it first.
