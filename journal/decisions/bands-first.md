# Cutting short periods into bands first

## The problem

A chunk held whole maps if one fitted. For a global map by degree and hour, that is four hours. Each block of 32 steps was then read and checked eight times,
and each tile was opened and laid out 24 times. In a profile, those took 36% of the job. A map by `hour_of_day` read the whole archive six times.

## The options

| periods a chunk | bands | times that a tile is opened, by arithmetic | groups a block |
|---|---|---|---|
| 4, as before | 1 | 24 | 16,384 |
| **32** | 9 | 5.7 | 7,920 |
| 96, a whole bucket | 26 | 3.9 | 2,520 |

Only the first two were built. A reader that takes one hour's map needs every band, and must keep them all until it has read their last hour. With a whole bucket that is 100 MB,
which is more than a small node keeps for its Zarr readers. So the chunks of the same periods hold at most eight times what one does.

`ChunkList` picks the number of periods that reads the least twice, by a model of two terms. The model stops at a bucket, so the main job's chunks are as they were.
Our first version did not, and would have cut that job into two bands of eight days. Every node derives the chunks for itself, so a job that a node of format 6 may run keeps the earlier ones.

## Measured

Four days by hour went from 0.84 to 1.01 s to 0.45 to 0.56 s, in three runs of each in turn. That is still 0.28 of the peer's speed. What is left is
the cost of 6.2 million groups, spread over finding, writing, merging, finishing, compressing and receiving them. No step has over a tenth.

The cost is that a lazy read of a single hour now computes 32 hours where it computed four. A point's series computes a ninth of what it did.
