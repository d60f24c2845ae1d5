# Maps of each cell, in bands of whole patches

## The problem

A quantile of each cell took 6.0 processor seconds where their mean took 1.4. We had blamed the cost of each group. But a quantile's histograms made its chunks small: 10 rows of a grid of
0.1 degrees. A patch has 32 rows, so each was read, checked and filtered four times, in each pass. A mean's chunks of 72 rows read it 1.3 times.

## The options

Processor seconds of the node, for four days, in single runs on a busy machine:

| rows a chunk | times that a patch is read | least buckets | a merger's memory, by arithmetic | quantile of each cell |
|---|---|---|---|---|
| 10, as before | 4 | 32 | 33 MB | 5.97 |
| 16, with lists and selection on vectors | 2 | 32 | 50 MB | 4.55 |
| **32**, with shorter answers in the partials | 1 | 16 | 57 MB | 3.17 |

Half as many buckets settle one bit fewer in a pass. By arithmetic, a percentile over years may so take six passes for five, and each reads a quarter as much. That was not measured.
The real loser is a job with over 65,000 quantiles of regions, whose chunk cannot be cut: it may take that further pass, and gains only room.

`PatchBands` aligns a chunk only where the groups' rows are the driver's own, from its first row on. A regional map, or one of coarser groups, is cut as before.
A mean's chunks went from 72 rows to 64. That gain was lost in the noise: 1.42 s before, and 1.53 after.

## Lists and selection on vectors

Neighbouring values of one group are now appended to its list together, and a partition compresses whole vectors. For a 95th percentile by degree, listing fell from 20% of the node's time to 10%,
and selecting from 13% to 5%. The totals of those two runs were level, at 1.23 and 1.19 s, under different loads. For a dense median, appending is still 12%, probably because the lists outgrow the second cache.
Lists of float32 would halve them, and were not built.

## The client

A result from a single node has no stripes, so the Java client unpacked all its blocks on one thread. It spent 0.3 s on six million groups, which is more than eight cores need to compute them.
It now unpacks up to eight blocks side by side. That was not timed apart from [the rest](../measurements/fourteen-shapes.md).
