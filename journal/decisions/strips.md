# Strips: piece format 5, and rows from frames

The row engine needs a source of rows for every piece, and smooth fields need fewer bytes. [The track's page](row-engine-track.md) drafted a block for every kind of field.
What was built is smaller. Format 5 has one new kind of block, *strips*, which holds a smooth field as errors from the row above. Rain, masks, float64 and points keep their frames.

**Strips are in git history only,** in commit aaf3c8ae, whose `docs/storage-format.md` has the bytes. There they are written only with `-Dtrixel.strips=true`. They meet the target for bytes. They miss the one for the writer's speed, and no job is quicker for them yet.

## How it was measured

The fields are the prototype's (`peers/gen_small.py` in commit 2512942f): 900 x 1,800 cells at 32 steps, cut by real trixels. Times are nanoseconds of processor for each cell.
The machine was an AMD EPYC with AVX-512, **under a load of 20 to 130 on 32 cores**, and the same run varied by a third from minute to minute. "AVX2" is `-XX:UseAVX=2`.
The prototype ran in turn in the same JVM, and other rivals in JVMs of their own. Trust no difference under a fifth. The benchmarks are in commit 25742049, under `prototypes/strips`.

## Rows from frames

`FrameRows` gives any block of formats 3 and 4 to the engine. These times are for reading every line, with no sums. They include a copy of the block and its checksum; the prototype reads a mapping in place.

| AVX-512; AVX2 | `FrameRows` | of which the copy and checksum | the prototype's strips |
|---|---|---|---|
| plain rain | 0.31; 0.36 | 0.06 | 0.20; 0.31 |
| real-like rain | 0.26; 0.34 | 0.05 | 0.14; 0.26 |
| its mask, for each cell of the rain | 0.12; 0.09 | 0.01 | 0.04; 0.04 |
| packed | 0.53; 0.73 | 0.20 | 0.22; 0.44 |
| dense float32 | 0.54; 0.94 | 0.27 | 0.30; 0.69 |

- The first version (commit "Read frames as rows") unpacked each strip straight from its frame. Setting up a slot took as many instructions as its 64 cells: 0.42 for rain and 0.88 for packed.
  Now a sparse frame is unpacked whole into ints, and a dense one a row at a time with one shuffle of bytes.
- A test of classes as one long chain of `LongVector` operations allocated 4 KB a call, but only with AVX-512 and only after rain had been scanned: the JIT could not bind its calls. It is scalar now.
- Float64, and a frame whose coding is narrower than its neighbours', are coded again value by value. That was not timed.

## Why rain and masks keep their frames

The prototype's sparse strips save no bytes (3.10 bits a cell either way), and its masks take more (0.32 against 0.20). They would save the engine about 0.17 ns a cell.
In a profile of `RowScanner` on the main job, the whole source took 45% of the time, and `GridScanner` did the same job in 49% of that time. **So even a source that cost nothing would not win.**
Think again if the rest of the engine gets twice as quick. Bits 5 to 7 of the form byte are free, and a reader refuses them.

## What strips left out of the draft

| the draft had | why it went |
|---|---|
| Pairs of 16-bit codes in a lane | Every loop of the engine would need a second form. This is why packed fields decode in about twice the prototype's time. |
| Low halves of float64 | Predicting the high half would save about an eighth, by estimate. |
| Masks in each strip | They follow from the shape and the missing cells, which are stored as in frames, and only when they change. |
| One source for a band | The engine goes patch by patch. |
| A scalar reader of its own behind `Layer` | Strips are expanded to frames by the one decoder, so slicing, compaction and hashes needed no change. The tests have a second decoder, written from the manual. |

It gained a shift, for values that were rounded in binary, and widths of four bits that pick from a set of 15, which save 2%.

These were tried in a model of the sizes, on the real and the synthetic fields.

| trial | bytes |
|---|---|
| A cell outside the patch follows its nearest neighbour, or that one's rise | 0.2% fewer at most |
| A first row predicted from each step's own middle; any width from 0 to 32 | The same |
| A row starts from the rise of the row before | 0.3% fewer |
| The slope of the two rows above, in place of the left, since it needs no prefix sum | 5% more |

## Bytes against time

| packed, 32 steps | bits a cell | AVX-512; AVX2 |
|---|---|---|
| Frames | 13.4 | 0.55; 0.54 |
| Differences | 9.9 | 1.02; 1.80 |
| Strips from above, one width for all slots | 11.0 | 0.38; 0.70 |
| A width for every four slots | 10.5 | 0.37; 0.59 |
| A width for each | 10.4 | 0.69; 1.03 |
| From the left too, one width | 10.2 | 0.53; 0.73 |
| For every four | 10.0 | 0.79; 1.00 |
| For each | 9.8 | 0.96; 1.25 |

So the writer takes the left if it saves 6%, a width for four slots at 3%, and one for each at 10%. For a long tile it asks a tenth of that.

- A loop of its own for strips with no gaps took decoding from about 0.5 to 0.25. Aligning the sheet changed nothing.
- The prefix sum was first a loop over 1, 2, 4 and 8, which the JIT did not unroll, and then read its indexes from a table, which it did not hoist. Indexes in locals took 0.8 to 0.53.
- Copying a block from memory takes twice as long as its checksum in place (0.10 against 0.05 ns a byte). Taking the checksum first would save a quarter or more of the two. But a fault of the mapping
  inside the checksum kills the JVM, where one inside a copy is an exception. Touching the lines first, and copying in several streams, gained nothing.

| over shuffle and zstd | frames | differences | strips | strips, fewest bytes |
|---|---|---|---|---|
| Eleven real smooth fields, geometric mean | 1.21 | 0.88 | **0.89** | 0.85 |
| GFS rain | 0.97 | 0.91 | 0.92 | 0.90 |
| IMERG, Stage IV, MSG classes | 0.93, 1.03, 1.17 | the same | the same | the same |

All were laid out as rectangles, with a third axis as steps. An ingest stores seven of the eleven as points, which get differences at most. None is an hourly field.
Steps of a third of a power of two, which daily means of GRIB have, were added after the CORDEX field showed them. Without that one field's gain the row reads 0.92, 0.93 and 0.89.

## What strips cost

| frames; strips | packed | dense float32 |
|---|---|---|
| Encoding a patch's values, alone | 3.7; 8.1 | 3.8; 8.0 |
| `PieceCutter`, from arrays | 12; 19 | 10; 17 |
| Verifying its pieces | 2.3; 3.1 | 1.8; 1.5 |
| A split in four | 70; 130 | 33; 79 |
| A compaction | 42; 70 | 19; 42 |
| One step through `Layer`, for each of its cells | 22; 24 | 10; 21 |
| One step by rows | 20; 14 | 11; 13 |

All but the first row are medians of five under a load of 150, with a coarse clock, so read them as "about twice". Rain is written as before. No whole ingest was timed.

The writer starts from frames, since an ingest spools those a step at a time. So it does all of today's work, and then about as much again: finding errors is a fifth of the whole, and packing, bounds and unpacking the frames a tenth each.
Packing by vectors and a loop for strips with no gaps took it from 3.7 to 2.1 times today's. Writing errors over the codes gained nothing that showed. To be as quick as today, the spool would have to hold plain codes.

## Rewriting old pieces

`FormatRewriter` is a compaction of one batch, so `DerivedPiece` verifies it and a backup holds its sources as ever. A mark of the format in each batch's record would have changed the log, and would not say whether a batch gains.
So holders try four pieces of a batch and store nothing. While a backup holds pieces, it rewrites a tenth of all bytes in a week. It is in commit 36e264cc, and waits for an independent check.

## What is next

1. Make the engine as quick over strips as `GridScanner` is over frames: 450 to 480 million cells a second against 730, on the masked means of `ScanBenchmark`. Decoding is about a third of its time, by estimate.
2. Move running values and regridding to `RowSource`. Until then they pay for expanding: `GridScanner` over strips reached 100.
3. Then turn strips on, and delete `OctetAdder` and its loops. **Nothing has been deleted yet,** and `core/piece` is 3,400 lines longer.
4. Differences stay for points, and for long tiles while strips are off.
