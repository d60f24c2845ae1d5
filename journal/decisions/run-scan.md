# Scanning a run of steps at a time

## The problem

The aim was 2.5 times the best tuned peer on the main job, and 1.5 times on dense and packed fields, with AVX2 as with AVX-512. Packed fields had no
fast path, and ran at 0.8 times the peer. With AVX2 every job lost two fifths of its speed. A difference of two fields, and groups by polygon, cost several times what the peer's did.
The benchmark also had only one kind of rain, with full mantissas, under a mask that did not follow it.

**The main job's target was missed.** The profile was flat before and is flat now, and no change inside a frame's layout was made.

## How it was measured

The 32 cores had a load of 50 to 95, and a median of `ScanBenchmark` moved by a third from one run to the next. So we timed each tile apart, kept its least time of 9 to 30 rounds,
and added those up. That repeats within about a tenth. Old and new ran side by side. Every instruction cost about 0.09 ns in every loop that we looked at, so counting
instructions predicted most results.

Milliseconds of one thread for 622 million cells, from pieces in memory, **on frames without [differences](differences.md)**:

| job | AVX-512: before | after | AVX2: before | after |
|---|---|---|---|---|
| main | 202 | 180 to 197 | 318 | 233 |
| real: showers under their own sky | 137 | 108 to 120 | 203 | 143 |
| dense, masked | 353 to 384 | 310 to 339 | 517 | 401 |
| packed, masked | 586 to 610 | 377 to 400 | 959 | 463 |
| dense less dense | 1,775 | 745 | | |
| each cell, for all four days | 827 | 501 | | |

The whole system's figures are [with the peers'](../measurements/peers.md#the-shapes-next-to-the-main-job).

## What was kept, and what each gains

- **One adder for every stored layer** (`OctetAdder`). It lists the bytes of the bitmap that have a kept non-zero cell, and decodes only those, with a lane for each column.
  Lookup tables replace the masks and expansions that AVX2 lacks. A value with a scale and an offset is split into two doubles that cannot round. Alone, this gained little on packed data:
  its loop has about 90 instructions an octet.
- **Sums by rank for dense frames.** Every octet of codes then starts on a byte, so all the shuffles are set up once for a frame, and the loop has 28 to 36 instructions. Packed data went from 610 ms to 389.
- **Whole numbers where a frame has one exponent**, 16 to a vector. Dense masked went from 361 ms to 310, and unmasked from 420 to 317. Without it, doubles lost to the loop that they replaced (324).
- **Thresholds on the summed layer are tested in that loop.** `rain > 0.5` went from 1,530 million cells/s to 2,220 in one pair of runs, in which the main job went from 1,730 to 2,150.
- **A mask is carried by scalar bit deposits**, once for each of the partner's rows and not for each of the driver's. With AVX2, `real` went from 187 ms to 139. With AVX-512 it is level with the vector loop (113 against 108), so that loop was deleted.
- **A sum or difference is summed term by term** (`LinearSum`), at the steps whose bounds prove that the addition is exact. That is all of the gain on dense less dense.
- **Polygons by scan conversion.** 10,000 polygons scan in 320 to 360 ms. We did not time the old test of each cell against every polygon in its band of latitude.
- **Groups looked up in bulk, and counts kept for 255 steps** in place of 32. Together they are the gain on groups of single cells. They were not timed apart, and hourly groups gained nothing from them.
- **The operators are compiled apart** (`scripts/jvm.options`). On one core, C2 spent 2.3 s of its 8.5 compiling `GridScanner.scan` again and again. Twenty main jobs from a cold start took
  23.3 and 23.2 processor seconds before, and 15.4 and 17.2 after.

Runs of steps, the partner's outcomes in one flat array, and the test of thin halo patches on their packed bits (`ThinPlanes`) came together with the adder. They are the gain on `real`, which has few values to add.

## What failed, and wrong guesses

- We expected 1.6 times on the main job from fewer calls for each frame. It was 1.1. The mask still takes 23%, values 20%, the driver's bitmaps 12%, copying and checking blocks 10% and groups 8%. Another 15% lies outside the scanner.
- The first version left any frame with over 64 octets to the general path, taking it for dense. Storms put most of the rain in such frames, and the main job became 30% slower.
- We suspected stores that straddle cache lines. The samples lay evenly over the loop's instructions.
- Decoding an octet from its own place in the codes is no quicker on plain rain than unpacking the whole frame first was. It wins where few cells are wanted, and with AVX2.
- Not built: a word of steps for each cell. A prototype had given 1.9 to 2.6 times in memory for 11 to 28% more bytes, so it loses on an archive that is larger than memory.
- Not built: adding packed values' bits as integers. By our count it saves 7 instructions of 33, and spends them again in turning the integers back.

## What is left

- A peer adds a packed field's integers, and scales the total. An exact sum must round each value first, which takes three operations on doubles for every eight cells.
- **Hourly groups.** A chunk holds four hours of the globe, so each block is read eight times and each layout built 24 times. Chunks would have to be cut in space first.
- **Groups of single cells** are bound by the 6.5 million groups, and not by the scan.
- **10,000 polygons** are 5.6 MB of GeoJSON. A quarter of the job's processor time goes on parsing it, and more on compressing it for the catalog's log, both on one thread.
- **A finer partner's** values are still picked and gathered cell by cell.
