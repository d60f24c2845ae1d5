# Keeping 180 cores, their disks and one link busy

## The problem

[The path of a large result](result-path.md) was built and timed on ten nodes at one site. We read it again as ten years would use it on 3 x 60 one-core machines: 914 chunks of 128 tiles, so that each chunk asks nearly every node of its site for about two tiles.
The client's link needs 9.6 s for the packed result. So the job ends at about 10 s only if the first blocks leave early, and all sites then keep pace.

| found by reading | change |
|---|---|
| With 60 owners and 32 stripes, each stripe had chunks of many owners, and began up to 16 of its 29 at its own site before another site had answered. | 30 stripes of two owners each. Each keeps three chunks at its site and four at each other, through fixed gateways. A site never begins more than its share at once. |
| A holder served its calls as they came, so all chunks under way ended together, and a merge waited behind all scans three times. | Within a job, merges go first, and then the earliest chunk. |
| Every chunk waits for its slowest holder, and a merger knew only its own requests. The machines' speeds differ twofold. | A merger counts each 0.25 s that a holder lately took to begin its answer as one more tile. |
| Sixty scans would wait for the disk at once. Reads hold carrier threads, of which there are 16, and would queue 1.4 s of reads before a small job's. | `DiskTurns` lets four read at once on one core. |
| A chunk was sent as 60 blocks, one for each band and day, and as a partial for each tile. | Only a job of up to 8 chunks does that. Others send 16 blocks, and a partial for each call. |
| A node with eight cores kept two chunks under way, which left six idle on a map of each cell. | One chunk for each two cores, if it merges them itself. At first that held for all, and sixteen relays did not fit a small heap, so kept chunks were computed again. |
| A submitted job stayed at its site. | A chunk's owner has another site compute it, and keeps it. Keeping it at that site would have made every later call find out where it is. |

## A model of one site

This machine cannot give sixty nodes a core each, so the choice of holders was tried in a queueing model: 305 chunks, 60 under way, two random holders for each tile, 12 ms for a mean tile, and a link of 9.6 s.
Each figure is the time over that of a perfect division, and then the last byte in seconds, as the mean of two or three seeds.

| | equal nodes | speeds from 1 to 2 | one node 3.3 times slower |
|---|---|---|---|
| Calls in their order, 120 chunks under way | 1.06, 11.2 | 1.37, 11.5 | 3.39, 26.8 |
| 60 under way | 1.07, 10.4 | 1.37, 10.7 | 3.34, 26.4 |
| And the earliest chunk first | 1.07, 9.7 | 1.38, 10.7 | 3.29, 26.0 |
| **And a tile for each 0.25 s of wait** | 1.05, 9.7 | 1.07, 10.0 | 1.13, 11.2 |
| For each 0.125 s | 1.13, 9.7 | 1.15, 10.0 | 1.09, 10.9 |
| For each 0.06 s | 1.19, 9.7 | 1.24, 10.0 | 1.11, 10.8 |
| Weights in proportion to the wait | 1.05, 9.7 | 1.07, 10.0 | 1.27, 12.1 |
| An integrating controller | 1.07, 9.7 | 1.09, 10.0 | 1.51, 13.8 |

Too strong a signal makes all mergers rush from one twin to the other. Weights in proportion would also skew a call of thousands of tiles, which an added cost cannot.
Hedging sooner was not tried: it reads twice, and the slow part may be the disk.

**A real straggler showed no clear gain.** Eight nodes shared ten overloaded cores, and one was stopped for four fifths of the time. Five runs took 4.0 to 5.6 s before and 4.1 to 6.6 s after, and 3.7 to 5.4 s without the straggler.
A fifth of a core was nearly its share there, so that run decides nothing. `DiskTurns` was not timed on a slow disk either.

## Measurements

3 x 10 one-processor nodes shared 32 busy cores, 40, 80 and 120 ms apart on links of 1 Gbit/s. The job had 1.5e9 cells, 15.6 million groups and 60 chunks. Its grid was of half a degree, so the thresholds for using other sites were lowered for these runs.
They are the last four of fourteen, and both builds wrote the same file. The second had the first two rows of the table above, with two chunks at each site, the waits and the larger blocks.

| | before | after | aim |
|---|---|---|---|
| Busiest node's processor time, over the mean | 1.28 to 1.39 | 1.24 to 1.40 | 1.5 |
| Busiest node's bytes, over the mean | 1.15 to 1.18 | 1.16 to 1.21 | 2 |
| Bytes a group between sites | 2.1 | 2.1 | 4 |
| All nodes' processor seconds, a quarter of it compiling | 31 to 34 | 26 to 28 | |
| Client's processor seconds | 4.2 to 5.5 | 3.6 to 3.7 | |

Bytes are all that a node's process read and wrote. With every change, and the newer pieces and scanners, the first two were 1.25 to 1.31 and 1.33 to 1.38. Single runs reached 1.9 while a node was compiling.

Two nodes with a core each, and calls of two tiles, took 0.9 ns of processor a cell for everything, which is 2.9 s on each of 180 nodes. Of that, scans were half and the compiler a sixth. Calls were a tenth, and opening and fetching pieces 4%.

| 71 million groups from kept chunks, on a busy machine; seconds | the command | Python before | in slabs | and writing Zarr's chunks itself |
|---|---|---|---|---|
| NetCDF | 2.7 to 5.9 | 7.0, 9.9 | 5.0, 5.2; later 4.5 | |
| Zarr | 3.5 to 5.3 | 13.0, 16.0 | 8.6, 9.1 | 4.7, 6.3 |

The machine's load halved between the first and the last. Against the command in the same minute, Python took 1.7 to 2.0 times as long for NetCDF and now takes 1.6; for Zarr it was 2.5 to 3.4, and is 1.3 to 1.4.

## On 178 machines

One run had one-core machines, of which two were dead. It had two chunks of each stripe at each site, and no `DiskTurns`. Two thirds of the ten years took 15.2 s from cold disks, and the answer was exact. So ten years would take about 22 s, and miss the 15.

Nothing was saturated. The median machine was busy for 10.3 s at the job's site, and for 7.6 and 6.4 s at the others, and the client used 1.7 cores. Some 250 tasks were retried, and live nodes left pings unanswered for 2.5 s, which fits carrier threads held by reads.
The model had been wrong to give a chunk only 0.3 s away from its holders. So a stripe now keeps three chunks at its own site and four at each other. That has not been timed. With all machines always busy, ten years would take about 12 s, and 2 s pass before the first chunk.

## What was missed

- **The client spends 78 ns a group** on 237 million, where the aim is 50. Zstandard is 28% of that, TLS and gRPC 26%, and writing 20%. It is 18 s of processor, so eight cores keep up with the link.
  Taking zeros out before compressing would unpack faster, but by our estimate it packs 4% worse, and the link is the tighter limit. It was not built.
- **A small job's fixed costs did not fall.** A global map of four days of a tiny dataset took 33 ms and 120 ms of processor on this loaded machine. The profile is flat: scanning 128 tiles is a third, waking threads 15%, and sending a tenth.
  Running a slice on its caller's thread would save the waking, but a virtual thread has no clock of processor time, by which hot tiles are found.
- **Empty groups in NetCDF** cost half of what they did, since counts of zero are left as holes in a file of up to 2 GiB a variable. A hole cannot read as NaN, so the rest needs NetCDF-4, which the Java library cannot write.
- A job with stages stays at its site, since each site would compute the stages again.

On the whole ten years, more chunks under way [gained nothing that could be seen](../measurements/ten-years-on-180.md#the-main-job).
