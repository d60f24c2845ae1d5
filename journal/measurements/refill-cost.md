# What a refill costs

An earlier trial put a refill at 30 processor seconds a GB, on new processes and pieces of a few kB. The target was 6, for both ends together.
**With warm nodes and large pieces it is 6.1 to 6.3, so nothing was changed.**

Two node processes on one machine, with heaps of 1 GiB and one listed disk each, held 1.06 GB of random floats in 1,280 pieces. One node's disk was emptied and given `new-disk`, eight times.
So both processes stayed warm, as they would through a refill of days. Times are from `/proc`, for the whole process, from the first byte on the new disk to 99% of them.
The sender's pieces were in the page cache. The machine had four times as many busy threads as cores, so the wall times say little.

| refill | seconds | sender, processor seconds a GB | receiver |
|---|---|---|---|
| 1 | 13.1 | 14.7 | 5.1 |
| 2 | 8.6 | 10.2 | 6.1 |
| 3 | 9.4 | 8.7 | 4.9 |
| 4, under the profiler | 10.9 | 7.3 | 6.5 |
| 5, likewise | 8.2 | 4.4 | 5.4 |
| 6, likewise | 8.9 | 4.7 | 5.4 |
| 7 | 5.2 | 2.8 | 3.5 |
| 8 | 6.3 | 2.7 | 3.4 |

The wrong guess was that copies make up the 30. The first refills also pay for the compilers and for the node's warm-up: in refills 4 to 6, the receiver's hottest method was a loop of the warm-up's scans.

## What is left

The receiver copies each byte four times in Java: out of Netty's buffer, into the parsed message, out of that in `toByteArray`, and into the writer's direct buffer.
The profile had 80, 54, 46 and 92 samples of 10 ms in them, over 3.15 GB. So the middle two, which parsing in place would spare, cost 0.3 s a GB, or 5%. They were left alone.

The rest was not divided between TLS, the loopback and the page cache. Small pieces were not measured, and may well cost more for each byte.
