# Making the grid scan faster

This is the second round. [Sparse](sparse-scan.md) and [dense](dense-scan.md) scans have each had a third, which did take up the Vector API.

## The problem

[The first fast scan](scanning.md) did about 630 million cells/s on the main job and 225 on a dense field. The whole
system's targets need about 1,200 and 600 from the kernel, with every variation within three times the main job's cost.

## Measured

`ScanBenchmark`, in `bench`, now scans the benchmark's own data: the globe for four days, from pieces in memory to finished
blocks. After `./trixel --help` has built the project:

```
java -Xmx5g -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.scan.ScanBenchmark 'main|dense masked'
```

Million cells/s of one thread's CPU time. Before (`068f609`) and after (`0694f88`) ran side by side, three JVMs each, on one
seed; these are medians of the slower of each JVM's two warm runs. **The 32 cores had a load of about 250**, so a quiet
machine will differ. The dense field was cut to a quarter of its tiles.

| job | before | after (range) | cost / main |
|---|---|---|---|
| **main** | 635 | **934** (889-941) | 1 |
| `cloud.mask < 1.5` | 476 | 813 (797-832) | 1.1 |
| threshold on a float partner | 708 | 1,378 (1,352-1,384) | 0.7 |
| `and rain > 0.5` | 592 | 974 (965-990) | 1.0 |
| thresholds on both, as in the mix | 366 | 703 (662-711) | 1.3 |
| `mean(rain / 3600 + 1)` | 610 | 889 (870-890) | 1.1 |
| weighted by `cos(radians(lat))` | 476 | 672 (668-674) | 1.4 |
| a second join | 419 | 718 (691-725) | 1.3 |
| `mean(rain * temperature)` | 134 | 556 (548-558) | 1.7 |
| `mean(rain + temperature)` | 135 | 231 (228-233) | **4.0** |
| `std`, `min` and `max` | 450 | 662 (645-670) | 1.4 |
| groups of 0.25 degree | 234 | 388 (371-396) | 2.4 |
| groups of an hour | 109 | 164 (160-165) | **5.7** |
| one group | 795 | 1,048 (1,039-1,057) | 0.9 |
| trixels of level 6 | 540 | 614 (610-621) | 1.5 |
| **dense, masked** | 225 | **524** (514-543) | 1.8 |
| dense, thresholds on both | 116 | 395 (384-403) | 2.4 |
| dense, no mask | 196 | 552 (544-577) | 1.7 |
| dense `std` | 105 | 369 (363-373) | 2.5 |
| dense `mean(x - 273.15)` | 225 | 284 (279-289) | **3.3** |
| dense `max` | 223 | 307 (299-327) | 3.0 |
| dense at 0.25 degree, masked | 134 | 275 (270-291) | **3.4** |
| 0.25-degree driver on the rain | 43 | 151 (144-152) | **6.2** |

So neither 1,200 nor 600 was reached on this machine. A JVM's first main job runs at about 450, and its third at full speed.

## What was kept

- **Batches** (`288a27d`). A step of a rain patch keeps about 45 non-zeros, too few to pay for starting each loop. They now
  wait for up to 2,048, and each goes straight to its group's sum.
- **Bit-sliced counts** (same commit). Zeros were counted with a popcount for each row and group at every step. Now a band's
  words are added column by column, and only the few resulting digits are counted. Layouts are worked out by bands too.
  With batches: 643 to 915 on the main job.
- **Thresholds without decoding** (same commit). A frame's base and width bound its values, which settles most frames of a
  smooth field (740 to 1,440). Codes of up to four bits are tested on a palette and matched a word at a time (490 to 825).
  Otherwise only the cells still kept are decoded.
- **Totals for each cell** (`1f0f68e`, `1c5447d`), for dense float32 layers. The same bounds prove that plain additions
  cannot round, so the JIT vectorises them. Codes are unpacked two at a time, and eight unkept ones are skipped together.
- **Products stay sparse** (`1f0f68e`): a zero times anything is counted, not evaluated. 198 to 438.
- **Only the partner cells in use are decoded** (`0694f88`), in place of whole cached blocks. That product went on from 428 to
  540, and a finer partner from 59 to 153.
- **Variances are finished without big integers**, unless the quotient is near a tie. Not timed alone.
- Reused block buffers, a paged table of groups, and testing halo patches only when needed came in one commit with those.
  Together they left the main job where it was, within the noise.

It costs about 150 kB more scratch space for each scan, and a dense chunk's scan may hold some empty slots. The stored
format did not change. `DenseFieldsTest` holds the totals to the naive twin, and fails if their bound is loosened by ten bits.

## Ways to add up a dense frame

A trial (`8fea76d`, removed in `da076c0`): 1,280 codes of 20 bits, a third kept, in cache. Nanoseconds a cell, at a load of 50.

| | AVX-512 | AVX2 | first 20,000 frames |
|---|---|---|---|
| decode every code alone, without adding | 1.25 | 1.20 | 2.1 |
| kept cells one by one, adding at once | 0.81 | 0.82 | 1.8 |
| **pairs, masked, then vectorised additions** | 0.81 | 0.89 | 1.9 |
| the same without a mask | 0.53 | 0.75 | 1.1 |
| any expression: weights, a check, and a split into two doubles | 2.13 | 2.27 | 23 |
| Vector API | 0.26 | 0.47 | 13 |

The Vector API is the fastest once compiled. But skipping unkept groups brought the pairs to about 0.4, so it would save
perhaps a tenth of a masked dense scan, and a third of an unmasked one. For that every node would print a warning as it
starts, and run seven times slower until compiled. We left it out. The general split lost to picking the kept cells.

## What failed, and wrong guesses

- We blamed mispredicted branches for the 17% that picking values takes. Listing eight cells at a time, hoisting fields by
  hand, and going by runs gave 896, 916 and 914 against 900 and 893. None was kept.
- We expected reused buffers to save the tenth that copying blocks took. Most of it is reading memory, and stayed.
- Not built: compiled expressions (evaluating `x / 3600 + 1` adds 5% in all); layouts shared between jobs (3% of the main job);
  masks without zstd (2 to 3%).

## What is left

- The main job's profile is flat: picking and adding values 27%, the mask 21%, the driver's bitmaps 11%, copying and
  checking blocks 7%, groups 8%.
- **Hourly groups.** A chunk holds four hours of the globe, so each tile is opened, laid out and read 24 times for four
  days: about half of the cost. Chunks would have to be cut in space first, and results to come out of order.
- A sum of the driver and a partner visits every kept cell. Totals for each cell serve no expression, no `min` or `max`, and no
  packed or float64 layer.
