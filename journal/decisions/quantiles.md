# Exact quantiles without moving values

## The problem

A quantile has no small state, its answer must be exact, and cell values may not leave their site. Memory must be bounded
both for one group of 10^11 values and for 65,000 groups of 800.

## The options

- **Sketches** (t-digest, KLL) are not exact.
- **Gather each group's values at one site.** Eight bytes a value: 420 MB for the 53 million kept cells of the small
  benchmark below, and no bound at all for a large job.
- **Radix selection with fixed 8-bit digits.** Bounded and simple, but by arithmetic 5 passes for float32 and 8 for float64,
  each a full scan; and the first digit, a sign and seven bits of exponent, says almost nothing.
- **Histograms that coarsen themselves.** Chosen.

## The choice

Values map to longs in the same order. Each group keeps counts for at most K occupied buckets of 2^shift keys; when it has
too many, the shift grows. Any two merge at the larger shift. After a pass the merger finds the bucket that holds the rank,
and asks the next pass to look only inside it. K is 32 MB shared among the open groups, from 32 to 16,384.

With a shift of 0 a histogram *is* the values. So "send raw candidates within a site" needed no second mechanism: a scan that
may share values starts at 0, one that may not starts at 16 bits for the first pass and 12 more for each later one, and the
merger cannot tell them apart. Whatever is sent finer than that is counted as raw.

Each bucket also has one bit: whether all its keys equal its floor. That ends the search at once for the 87% of rain that is
zero, and after 35 bits for float32. For it, negative keys are negated rather than inverted, which keeps their trailing zeros.

Every pass must see as many values in a window as the last pass counted there. If not, the job fails rather than answer.

Counts are not secrecy: the last pass narrows a bucket to one value, which is the answer, and the first shows each group's
distribution to four bits of mantissa. No position or time goes with them.

## Measured

`ScanBenchmark`: 155 million cells, a third kept, by degree and day (about 800 values a group). One thread of a heavily
shared machine, one timed run each. Each cell is passes, million driving cells/s, and MB of partials.

| groups a chunk (K in the first pass) | rain, 95th percentile | dense median | the same, counts only |
|---|---|---|---|
| **65,536 (32)** | 3, **134**, 9 | 4, **35**, 10 | 4, **28**, 8 |
| 16,384 (64) | 2, 103, 14 | 3, 29, 21 | 4, 22, 9 |
| 4,096 (256) | 2, 81, 56 | 2, 27, 38 | 3, 26, 31 |

We guessed that passes were all that mattered, and so that smaller chunks with finer histograms would win. They do save
passes, but each tile is then read by more chunks, the histograms cost more to keep, and partials grow up to sixfold. The large chunks
stayed. Where a round trip dominates, the job is small, has few groups, and gets a large K anyway: 10,000 float64 values in one
group take one pass within a site, and five from another (`ChunkScanTest`).

## Flat histograms, and groups that lie in one tile

A tuned peer lists each group's values and selects among them, and took a fifth of our processor time. Seconds of the node's, in single runs on a busy machine:

| | rain, 95th percentile, four days | dense median, one day | rain, for each cell |
|---|---|---|---|
| The peer | 0.66 | 0.46 | 1.07 |
| Hash tables that are sorted and rebuilt to coarsen | 3.26 | 2.10 | 7.5 |
| A table that becomes a plain array once it is full | 2.56 | 2.01 | not timed |
| Whole groups selected at the scan, with [bands first](bands-first.md) | 2.44, of which compiling was 0.4 | 1.27 | 6.9 |

The array spans the negative keys, zero and the positive keys apart, since anomalies would otherwise leave nearly all its buckets in the gap between the signs.
It has twice the buckets in two thirds of the memory. An outlier costs it more than it cost the table, which counted only occupied buckets.

A scan knows that a group is whole if its tile has had as many of the group's places as the grid has, and all of its period. It then sends the answer as a histogram of one key,
so the format did not change, and a merger cannot tell. That helps maps by day. It does nothing for a percentile over years, whose groups span buckets.

We expected the last row to pass half of the peer's speed, and it has [0.2 to 0.4](../measurements/peers.md#neighbourhoods-quantiles-and-many-groups). Listing a value costs 6 ns, and selecting 4.
By our estimate a fifth of the groups cross a trixel's edge, and those need a second pass over most patches.

## What is left

Later passes read and decode all cells of the open groups again, though few values fall in a window. The least and greatest value of each frame
would let most be skipped. The ranks of one expression now [share the first pass](slowest-shapes.md).
