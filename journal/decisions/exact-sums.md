# Sums that are the same in any order

## The problem

A sum must be the exact sum, rounded once, however tiles are cut, retried and merged. Earlier trials showed both the
need and a trap. The last bits of DuckDB, Spark and xarray moved with threads or chunking; yet ordinary float32 data sums
exactly in a double by luck, so only wide-ranging test data tells exact from inexact. Those trials covered float32 in
blocks of a few thousand. We need any finite float64, 2^63 terms, squares for `var`, and 260,000 groups in a chunk.

## The options

Nanoseconds a value, adding runs of ten to seven sums (`SumBenchmark`, in the compute module's tests). One thread of a
machine shared with heavy builds; the same case moved by up to half between runs.

| | float32 rain | float64, near 280 | 200 binades | 2,000 binades | bytes a sum |
|---|---|---|---|---|---|
| plain doubles (wrong) | 1.1 | 1.2 | 1.2 | 1.1 | 8 |
| `BigDecimal` | 290 | 326 | 374 | 2,175 | grows |
| fixed point, as wide as needed (`WideSum`) | 6.3 | 6.2 | 6.6 | 6.6 | 64 to 600 |
| two doubles, spilling to that | 2.9 | 2.9 | 8.5 | 10.4 | 16, until it spills |
| **the same, a run at a time in registers** | **2.2** | **2.2** | 9.1 | 11.1 | 16, until it spills |

Not built: bins by exponent, and a split at a constant taken from each block's range. Both were quick in the earlier
trials, but they are sized for stored float32, and an aggregate takes any expression, whose range nobody has stored.

## The choice

`ExactSums` adds with two cascaded two-sums. If the second loses anything, or anything overflows, the doubles are left as
they were and the term goes to a `WideSum`, made only then. So the one test on the fast path covers rounding, overflow
and NaN. Two doubles round with one addition; only spilled sums and variances are finished with `BigInteger`.

A square is added as its rounded value plus its error, from a fused multiply-add; squares too large or small for that go
to the wide sum as 128-bit products. The variance is `(n * sum of squares - sum^2) / n^2` in integers, rounded once.

On the wire a group of the main job takes 13 bytes with its key and count (877 kB for 64,800 groups, some sent twice).

## What failed

We expected the twelve operations of the cascade to be the bottleneck of dense fields, and built something cleverer
(`RunAdder`, commit 0bb2378): plain running totals over a batch, a vectorised pass to find what they lost, and the same
again on the losses. It lost to the simple loop, and was removed in 89e5ee0. Whole scans, million cells/s, run side by side:

| | main job | weighted mean | dense mean | dense `std` |
|---|---|---|---|---|
| running totals | 580 | 388 | 214 | 94 |
| **cascade in registers** | 605 | 446 | 210 | 119 |
| cascade, skipping its second half when the first is exact | 607 | 424 | 228 | 108 |

Each pass was cheap, but there were three for each round, and squares and float64 need two rounds.

## Later

[The faster scan](scan-speed.md) replaced runs with a slot for each value. Values that look like float32 first try the high
double alone, with a test of two subtractions. Dense float32 layers are added in plain doubles where their frames' bounds
prove that exact. A variance is finished in doubles unless it is within 2^-40 of a step from a tie.

## What is left

Groups whose values span more than about 2^100 spill: up to 600 bytes a sum and 1,100 for squares. `ChunkMerge.bytesNeeded`
does not allow for that, since no physical quantity does it. Squares of float64 do spill, and are allowed for.
