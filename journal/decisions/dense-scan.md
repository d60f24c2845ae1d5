# Scanning a dense field

## The problem

The masked mean of a dense float32 field ran at about 570 million cells/s in `ScanBenchmark`, as fast as the best peer, and
the target is three times the peer. We aimed at 2,000 for the scan, and **reached about 1,250**. The reason is under
[what is left](#what-is-left).

## Measured

Million cells/s of one thread's CPU time, from pieces in memory, checksums included. Before (`25f8967`) and after (`306f7ed`) ran
in turn, three JVMs each, on one seed: the median and range of the JVMs. **The 32 cores had a load of 160 to 220.** The later commit
also has [the work on masks](sparse-scan.md).

```
java @scripts/jvm.options -Xmx5g -cp "$(ls -t .build/*/trixel.jar | head -1)" org.trixel.bench.scan.ScanBenchmark '.*dense.*|partner in sum'
```

| job | before | after | cost / dense masked |
|---|---|---|---|
| **dense, masked** | 572 (547-584) | **1,251** (1,243-1,311) | 1 |
| no mask | 613 (613-649) | 1,373 (1,354-1,453) | 0.9 |
| thresholds on both | 416 (379-422) | 1,116 (1,071-1,127) | 1.1 |
| `max` | 348 (346-357) | 874 (864-902) | 1.4 |
| `std`, no mask | 401 (401-413) | 802 (798-803) | 1.6 |
| `mean(x - 273.15)` | 311 (290-318) | 689 (665-699) | 1.8 |
| a formula of 12 operations | | 636 (635-640) | 2.0 |
| at 0.25 degree | 324 (305-327) | 633 (620-639) | 2.0 |
| packed in 16 bits (one JVM, a trial) | | 712 | 1.8 |
| weighted by `cos(radians(lat))` | | 460 (436-468) | 2.7 |
| `mean(rain + temperature)` | 242 (193-252) | 417 (406-418) | **5.6** times the rain's main job |

With AVX2 alone (`-XX:UseAVX=2`, one JVM) the masked mean ran at 835. Without the Vector API it ran at 462 and `std` at 328, so
**processors with vectors of 128 bits lost about a fifth**. A JVM's first job runs at about 430, where it ran at 520.

## Reading blocks

GB/s from the page cache, with CRC32C, on one thread (`BlockReads` in `b5d74a0`, the second of two rounds):

| blocks of | 2 kB | 10 kB | 75 kB |
|---|---|---|---|
| a system call for each, into an array (as it was) | 2.5 | 4.9 | 5.9 |
| into native memory | 2.6 | 5.2 | 7.0 |
| **copied from a mapping** (`4622b8a`) | 7.5 | 10.5 | 8.6 |
| checked in the mapping, without a copy | 7.8 | 10.7 | 10.9 |

Scanning in place would save a fifth of the read on large blocks, and nothing on small ones. We copy: the bytes that are used are
then the ones that were checked, and a lost page faults in a copy, which the JVM is built to survive, and not in its checksum routine.

Compiled code goes on after such a fault, and the error comes later. In a trial, 9,881 of 10,000 faulted copies were taken for good,
and the buffer may still hold an earlier block with a sound checksum. A native call after each copy (22 ns) makes the JVM report at
once: then none was missed. `MappedReadsTest` fails without it. Only pages that are in memory are read this way, since a fault on any
other would read megabytes around it.

## Adding

We meant to design an encoding for scanning. It was not needed: eight offsets fill whole bytes, so one byte shuffle, a rotation and
a mask unpack 16 of them as they lie. The format, its size and its encoder stayed.

- **Close floats are added as integers** (`NarrowTotals`). If a frame's bounds show that its values lie within 2^23 quanta, one fused
  multiply-add turns each into a float whose mantissa counts quanta. Its bits are added under the mask, and the exponent is chosen so
  that the same addition counts the cells. Squares and extremes come from the same mantissas. Groups are looked up once a period.
- **All else goes by strips** of 16 cells (`StripTotals`): any expression, weights, packed layers, both signs, and partners. A mask that
  keeps a third of the cells touches 52% of the strips. Each value is split into two doubles that cannot round; one that is too
  large or too small for them goes the plain way.
- **A partner's floats are stretched** over the driver's columns by shuffles (`5c0569b`): about 320 to 410 for `rain + temperature`.

`DenseTotalsTest` failed when we doubled the terms that a bin may take, lowered the floor, ignored the quantum, and dropped the squares'
rounding errors (all at once: five of its six kinds of data).

### The Vector API

[We had left it out](scan-speed.md) for its warning and its slow start. `--add-modules` turned out to have a worse cost: with an incubating
module the JVM refuses a start-up cache of linked classes. So the module is loaded when it is first wanted, through an internal method
of the JDK, which prints nothing. If that fails, the plain twins serve. They also serve until a rehearsal of the vector loops
allocates nothing, which shows that the JIT has compiled them (`Kernels`).

## Compiled against interpreted expressions

`Formula` makes one loop for a whole arithmetic expression with `java.lang.classfile`, and the JIT vectorises it. Two JVMs each, in turn:

| job | an operation at a time | compiled (`e35be1d`) |
|---|---|---|
| dense, a formula of 12 operations | 327, 326 | **677, 675** |
| dense, weighted | 424, 401 | 466, 445 |
| `rain / 3600 + 1` | 1,403, 1,527 | 1,597, 1,538 |

We expected to remove it, since the earlier estimate of its gain was 5%. That was for a sparse field. It is kept, but a new class runs slowly
at first, so a shape of expression is compiled only after 100 million cells, and then serves all jobs, whatever their constants.
Comparisons and functions are not compiled.

## Codecs chosen for each block

Three real fields [missed the size aim](encodings.md), and we had guessed that zstd cannot see repeats in codes that straddle bytes.
Bits a cell in whole blocks of 32 x 64 cells, without pieces' headers or halos, so not comparable with that table's own:

| field | Zarr, zstd | least width | **whole bytes where it pays** (`306f7ed`) | a model of a dictionary (`b5d74a0`) |
|---|---|---|---|---|
| Stage IV radar rain | 6.70 | 11.57 | 9.40 | 5.77 |
| MSG cloud type | 1.48 | 2.19 | 1.69 | 1.77 |
| AMSR2 rain | 0.25 | 0.45 | 0.45 | 0.52 |

Whole bytes need no change in any reader, and only blocks that compress anyway are tried again: the benchmark's rain and mask kept their
size to the byte. Scans of such blocks have more to decompress, which was not timed. **Stage IV (1.4) and AMSR2 still miss the aim.** A
dictionary for each block would mend the first, but every kernel would have to know of it, and it was not built.

## Statistics that skip data

A frame's bounds settle most thresholds without a value being decoded, and choose between the two ways of adding. They skip no
*reading*, and finer checksums would skip little. Of the benchmark's cells the mask keeps 33%, but it touches 76% of the words of 64
cells, 86% of the stretches of eight rows, and 93% of areas as large as an average frame.

## What failed, and wrong guesses

These variants were edits of a few lines, and were not committed.

- Skipping the words that the mask drops: 213 ns for a whole frame, against 127 for a plain counted loop. The JIT spilled its counters
  into vector registers. Only the empty ends of a frame are skipped now. `-XX:-UseFPUForSpilling` showed no gain in whole scans.
- Unpacking first and adding by rows, or by strips: about 180 and 165 ms a job in the two loops, against about 130 for the fused one. Those are profiles
  at different loads.
- We blamed stores that straddle cache lines for the cost of strips. Aligning them by hand gave 390 against 428.
- Java has no prefetch. Copying the next block in slices between frames saved 11% at best (324 ms against 364), and touching it saved
  nothing (`OverlappedReads` in `b5d74a0`). It would need two buffers and knowledge of the next patch.

## What is left

- **Memory.** The field has 1.5 GB, and one core copies and checks it in about 190 ms: 3,300 million cells/s before any work is done,
  and the work does not overlap with it. Adding takes about 130 ms more, and the mask, groups and layouts the rest of 500. To reach
  2,000, the loop that adds would have to read the mapping itself, and be checked afterwards.
- `mean(rain + temperature)` visits every kept cell, where the main job visits an eighth of them.
- Hourly groups of a dense field cost ten times the daily ones when last measured (`0778a29`).
