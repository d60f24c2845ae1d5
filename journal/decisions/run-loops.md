# One loop for a run of steps

## The problem

The main job ran at 1.2 to 1.4 times the best peer's speed on 8 cores, where the target is 2.5, or about 36 ms. Dense and packed fields ran at 1.25 and 0.84, where it is 1.5.
The format of a piece was not to change. **All three targets were missed.**

## Where the time goes

Marks in a copy of the code, on a quiet EPYC, before these changes. They are milliseconds from submission, as the range of three runs' medians, after 12 to 14 s of jobs.

| | scanning | from summaries |
|---|---|---|
| The node has the call | 1.6 to 1.9 | 1.1 |
| The job is checked | 3.0 to 3.6 | 2.1 to 2.3 |
| It is planned, and its tiles are listed | 5.7 to 6.9 | 4.0 to 4.7 |
| The first tile is on a core | 7.4 to 9.0 | 6.0 to 6.9 |
| The last tile is done | 64 to 74 | 13 to 15 |
| The last partial is merged | 65 to 74 | 18 to 20 |
| The client has the last of 60 blocks | 71 to 78 | 25 to 28 |

So a sixth of a scan's time lies before the first tile or after the last. The tiles take 390 to 460 ms in all, with the collector's pauses, each of which takes 2.8 ms.
A job from summaries spends only 10 ms in tiles. It is bound by three serial stretches: 6 ms of starting, merging on one thread, and sending 4 MB in order.

The scan alone, in `ScanBenchmark`, by the compiled method that each sample fell in:

| | share |
|---|---|
| Decoding and adding values | 15% |
| The rest of each driving frame: its header, bounds, selection and ranks | 14% |
| Decoding the edges of bitmaps | 5% |
| Carrying the mask to the driver's grid | 11% |
| Testing the mask | 9% |
| Copying blocks, and their checksums | 11% |
| Counts and groups | 10% |
| Layouts, opening blocks and pieces, partials and the merge | 25% |

## The roofline

One core copies and checks 10 GB/s from the page cache. That is 30 ms for the main job's 296 MB, 150 for the dense field and 100 for the packed one, or 4, 19 and 13 ms on 8 cores.
Instructions bind long before that. The job has about 440,000 frames, and a frame had about 13 strips of 16 cells with a kept value, at 7 values a strip. With 12 ms outside the tiles,
36 ms leave 190 ms for all the cores' work, where the node and its client took 530. No single method is a sixth of the scan, so all would have to become nearly three times as fast.

## Measured

Milliseconds of one thread, as the sum of each tile's least time, and then the median of whole jobs. Old and new shared one core, at a load of 130 to 220 on 32. Each row is one pair of JVMs,
on another seed than the peers' benchmark has.

| job | before | after |
|---|---|---|
| main | 192; 230 | 161; 192 |
| main with AVX2 | 238; 303 | 214; 292 |
| the same, while a bitmap's whole words were still set one by one | 255; 335 | 248; 326 |
| `rain > 0.5` too | 191; 356 | 160; 291 |
| thresholds on the mask and the rain | 210; 275 | 181; 244 |
| real | 116; 157 | 99; 133 |
| dense, one day | 85; 102 | 80; 99 |
| packed, one day | 101; 164 | 90; 151 |
| packed with AVX2 | 122; 168 | 112; 158 |

The whole system, in seconds on 8 cores: `5d7239ef` and `4a3f58be` in turn, three times. These three and the peer's benchmark ran side by side on an otherwise quiet machine, and
the peer's times were not recorded. Every answer was exact. Only the first row's gain is beyond the noise.

| | before | after |
|---|---|---|
| main | 0.093, 0.081, 0.090 | 0.074, 0.079, 0.075 |
| main with AVX2, on other cores | 0.089, 0.070, 0.082 | 0.064, 0.079, 0.084 |
| packed | 0.142, 0.120, 0.126 | 0.115, 0.128, 0.105 |

```
./trixel bench peers --only trixel --jobs main --warm-up 20 --repeats 25
```

**What it costs.** There are two more sets of vector loops to compile. On one core, a JVM's first twenty main jobs took 21.0, 21.2 and 21.8 processor seconds, against 20.5, 20.2 and 20.9.
Its later ten took 253, 284 and 245 ms each, against 308, 305 and 293. A scan also holds 72 kB more for each summed layer, and keeps up to 512 kB and a block's buffer between tiles.

## What was kept, and what each gains

These are points of the old scan's profile, and good to about one.

- **The mask is carried by a shift network** (`VectorCarryLoops`): 5 points. An earlier loop of this kind had gained nothing. This one widens the partner's rows first, and then repeats them, so it shifts half as often.
- **A sparse run is added in one loop** (`SparseAdder`): 5 points. Rows with kept values are compressed into a list, and then their strips, with the ranks as running totals across lanes.
  Each step's values are unpacked from its first such row to its last.
- **A mask's patch is tested for all its steps in one call** (`StoredFrames`, `PlainPlanes`): 3 points.
- **A band's counts are added in registers**: 1.5 points.
- **Packed values of one exponent are summed as longs**, and only the sums are split in two. It is most of the gain on packed data beyond the dense field's, about 6%.
- **Scratch arrays outlive a tile** (`PartnerScratch`), and fewer objects are made for a frame. By a profile of allocations, those were about 60 of a job's 234 MB. It was not timed alone.

## What failed, and wrong guesses

We had expected 1.8 times from counting instructions. Except where a commit is mentioned, these variants were not committed.

- **One loop that finds, decodes and adds a strip** should have had 68 instructions. It had 150, since the JIT kept its counters in vector registers, and the job took 200 ms against 183.
  With the strips listed beforehand it had 100, and still took as long as the loop that it replaced. Unpacking in a loop of its own brought the two from 16.5% of the scan to 12.7.
- **`-XX:-UseFPUForSpilling`** took that first loop's job from 218 ms to 181. It made no difference that we could tell from noise to the old code or the final one, and is not set.
- **Alignment.** In C, a 64-byte store across two cache lines took 0.55 ns against 0.52. Loading what has just been stored took 4.4 ns, aligned or not.
  So we visited strips out of order, that neighbours might not wait for each other's sums. The loop's share was 8.8% against 8.4. That commit is in the history.
- **Touching each page before a block is copied** gave 9.1 to 10.2 GB/s against 10.1, and copying in four streams 6.5 to 7.8.
- **A least time misleads.** The same scan whose tiles' least times came to 160 ms took 380 on average on the busy machine, and about as long in a node on the quiet one.
  We suppose that its eight cores share their caches and their pipelines with other threads. With only the first four changes above, the whole job there took 75 to 81 ms against 72 to 84: no gain could be seen.
- Not built: a packed value's two roundings in integer lanes. By our count it has as many operations as doubles do.

## What is left

- The frame is too small a unit. [A word of steps for each cell](run-scan.md#what-failed-and-wrong-guesses) is the only design that has shown twice the speed, and it needs another format.
- With AVX2, compressing a list costs three to four times what it does with AVX-512, and takes back most of what the one loop gains.
- For summaries: a lock for each band of the merge, and fewer bytes to send.
