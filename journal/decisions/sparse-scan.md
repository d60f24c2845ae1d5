# The main job's scan, a third time

## The problem

After [the second scan](scan-speed.md), the main job took 1.04 s of processor time against the best peer's 0.69, and the target is
a quarter of the peer's time. The scan alone did 950 million cells/s. Its profile was flat, so no single fix would do: of 650 ms,
values took 29%, the mask 26%, the driver's bitmaps and counts 20%, and copying blocks 6%.

One number had been wrong. We had put zstd at 2 to 3%, but the profiler was dropping samples that fell in native code. With those it
was 12%: a mask's block is 10 kB, and most of its time goes on building tables.

## What was kept

The main job in `ScanBenchmark`, in million cells/s of one thread. On the Xeon (AVX-512) all these commits ran side by side, with nothing else,
on three new seeds. On the EPYC (AVX2), which was quiet, a commit and its parent ran in turn, three times; only two pairs were timed there,
and at those commits it ran the plain twins.

| commit | | Xeon: its parent | itself | EPYC: its parent | itself |
|---|---|---|---|---|---|
| `27bdaf6` | bitmaps by rows, and the statistic | 1,041, 1,006, 1,058 | 1,100, 1,062, 1,107 | | |
| `3976607` | planes, and edges on vectors | 1,090, 1,062, 1,091 | 1,263, 1,223, 1,248 | 1,002 (986-1,013) | **975** (968-984) |
| `b3bc254` | masks carried on vectors | 1,260, 1,209, 1,268 | 1,422, 1,335, 1,394 | | |
| `20eac15` | floats on vectors, added by columns | 1,422, 1,335, 1,394 | 1,813, 1,800, 1,824 | 1,049 (965-1,080) | 1,236 (1,168-1,247) |
| `142eabe` | all steps at once | 1,849, 1,750, 1,834 | 1,952, 1,929, 2,022 | | |
| `4350651` | all the rest | | **2,323, 2,195, 2,333** | | |

So planes **lost 3%** with the plain loops on the EPYC. They were not timed there again with the vector ones.

```
java @scripts/jvm.options -XX:+UseParallelGC -Xms5g -Xmx5g -Xmn300m -Dseed=51 -Drounds=45 \
    -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.scan.ScanBenchmark main
```

- **Bitmaps by rows** ([the format](../../docs/reference/storage-format.md#frame)). Most patches lie on a trixel's edge, and their bitmaps had to be
  spread to rows at every step. They are now stored so, and the part of a frame that describes its values is read only if wanted.
- **A block statistic.** One more byte in each frame bounds its largest value to an eighth of a binade, where the width alone could be
  16 binades off. So `rain < 30` is settled for most frames without decoding any, and sums can prove that they do not round.
- **Masks as planes**, a codec that the writer chooses frame by frame. See below.
- **Edges on vectors.** One byte expansion and six shifts decode eight rows.
- **A mask is carried to the finer grid by six masked shifts**, eight rows at a time, in place of three scalar bit deposits a row. It is
  done for all steps of a patch at once, since setting the loop up cost as much as running it for one.
- **Unpacking all of a frame's floats** is cheaper on vectors than finding the third that are wanted. Eight cells at a time are then
  expanded to their columns and added under the mask, as plain doubles. Groups are looked up once a period, not for each value.
- **The vector loops are not inlined** (`scripts/jvm.options`). Side by side, once each, that gave 2,360 against 2,200. Keeping the
  plain twins and their callers apart too gave no more.
- **Less for each rectangle.** What depends on its rows alone, or its columns, is shared, and so is the numbering of its groups.

## Masks

Bits a cell for the benchmark's four classes, without headers or halos. Zarr with zstd takes 1.30, so the aim allows 1.69 with them.

| | bits | a test costs |
|---|---|---|
| Non-zero bitmap and 2-bit codes, with zstd (before) | about 1.3 | zstd, then matching and spreading the codes |
| A bitmap for each of `>= 1`, `>= 2` and `>= 3` | 1.87 | one bitmap for a threshold |
| Planes of the binary digits | 1.41 | two bitmaps |
| **Planes of the Gray code** | **1.38** | two bitmaps |

Only the last was built; the sizes of the two before it were worked out from the data. **It costs space**: the stored mask grew from 1.10
to 1.26 times Zarr, close to the limit of 1.3. A job that wants a mask's values, and not a test of them, now has to rebuild the codes.

## What failed, and wrong guesses

The machine was shared, so these are shares of a profile, and good to about a point.

- Spreading plain bitmaps to rows on vectors, with a running total across lanes: reading bitmaps took 12.9% against 13.2. Not kept.
- We blamed the slowness of small loops on arrays that straddle cache lines. Aligning the sums by hand took their loop from 10.4 to 7.9%,
  and forbidding the compiler to spill into vector registers to 7.6, but neither showed in the total. Java cannot align an array on the
  heap, so neither was kept.
- Rain's dry blocks were being compressed too, for ten bytes a frame, at 3% of the scan. A block must now save 24 bytes a frame.
- **We wrote the loops for 512 bits only**, and then the first quiet machine that we timed on had 256. They now take either. With this
  processor held to AVX2, in single pairs of runs, the bitmap loops gave 1,464 against 1,401, and then the value loops 1,699 against 1,571.
- We expected storing whole words in place of edges to win. By counting instructions, it would save about what it would add in reading
  memory, so it was not built.

## What it costs elsewhere

The vector loops take over only once they are compiled. In one run on a single core, the first main job ran at 630 million cells/s, and
full speed (2,230) came after 19 s of scanning. With the plain twins alone it was 1,470 after 7 s.
Every such loop exists twice, and tests must hold the two together.

## What is left

The profile is flat again: adding and unpacking values 18%, the mask 23%, the driver's bitmaps 7%, counting 9%, copying and checking blocks
10%, and the rest on each frame's and each group's bookkeeping. That is some 700 ns for a frame, which has 1,400 cells on average.

Twice this speed would take another layout, with a word of 32 steps for each cell. The join would then be one shuffle for 32 steps,
and a count one instruction. We estimate a third of the instructions, but it was not tried: data that arrives an hour at a time would
need the present layout as well, until it is compacted.
