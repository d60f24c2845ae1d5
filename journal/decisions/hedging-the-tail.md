# Not waiting for the slowest of sixty machines

## The problem

On [180 machines](../measurements/what-waits-on-180.md) the ten-year job kept nearly all cores busy for 13 s, and then spent 3 to 5 s in which a few machines of one site worked alone.
Their hosts took up to a quarter of their time. A series over ten years asks nearly every node of its site, so it waits for the slowest too.

Later the job took 70, 26 and 30 s while the median machine was half idle. One machine was never idle: the catalog's leader, which also served a stripe. The first of those runs stood at 96% for 35 s.
A stripe's chunks were fixed, and the last call sent the chunks of a lost stripe back to the same two owners, three at a time.

## What was tried

Variants were picked by the job's user, so that they ran in turn on the same nodes. The commit "Try fewer holders a chunk" has them. The nodes were still compiling, which makes each row faster than the last, and each column a little.

| seconds for ten years, and tasks retried | the last tenth hedged | not hedged | hedged, and fewer holders a chunk | hedged, and two thirds of the chunks under way | hedged, and no limit on a site's share |
|---|---|---|---|---|---|
| First round | 20.1; 1,702 | 21.5; 603 | 20.6; 1,427 | 19.1; 939 | 19.8; 1,524 |
| Second | 18.3; 1,451 | 17.0; 742 | 18.0; 1,306 | 16.7; 983 | 15.7; 1,496 |
| Third | 16.2; 1,310 | 15.6; 370 | 15.4; 1,235 | 15.0; 858 | 14.8; 1,167 |

**None of the four differs from the trend.** We had expected the hedge to remove the tail, and fewer calls to save 5%. The last three were dropped.

In the mix, half of the jobs hedged their last tenth, by their ids:

| seconds, p50; p90; p99 | hedged | not hedged |
|---|---|---|
| Maps and swath jobs (291 each) | 0.65; 2.3; 6.1 | 0.72; 3.1; 7.1 |
| Series (93 and 78) | 2.0; 7.1; 29 | 2.7; 6.7; 18 |

That is a small gain in the middle, and nothing certain at the end. The hedge was kept, since it asks at most a tenth of the holders twice.

## Three changes that were not timed apart

- A site of 20 nodes or more keeps its voters from owning chunks, and so from serving stripes. Small jobs scan at their twins. Large jobs still use what time they have.
- When seven eighths of the stripes have ended, the rest get a quarter more time, and are then given up. Only the Java client does that.
- The last call deals what is left over other owners.
