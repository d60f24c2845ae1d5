# A large result, from many nodes and all sites

## The problem

On 180 machines the main job scanned 17 million cells a second on each, where one core alone scans over 1,000 million. The whole result passed through one node, at 16 bytes a group.
Sixteen chunks ran at once, two sites did nothing, and the client gave nine blocks in ten a scratch file. By the costs measured for each role, ten years need about 5 s of all nodes' processors, and 10 s of a client's 1 Gbit/s if they are packed.

## The design

| means | used when | how |
|---|---|---|
| Packing | The result has 4 MiB | Zstandard at level 1. Whole numbers go as byte planes, and a constant as one value. |
| Empty chunks | It is packed | One group is computed, without reserving the chunk's memory. |
| Writing in place | NetCDF, unless by trixel | A set of ranges checks that every group came. |
| Stripes | 64 MiB of groups have cells | The client fetches from up to 32 owners. Each keeps two chunks under way at each site. |
| Other sites | The job would take its site 0.5 s | Idle sites pull chunks, up to the share at which their links keep up. |

The thresholds come from rough costs of handshakes and round trips, and were not tuned.

## Options

| question | chosen | otherwise |
|---|---|---|
| What if a stripe fails? | It ends, and a last call to the coordinator gets its chunks. That is the resuming that existed, and it serves a client that reaches one node. | Failover for each stripe would be faster after a fault, and a second mechanism. |
| Who divides the chunks? | The coordinator, once the job has had its turn in the queue. It keeps a share, and so its place. | With owners in the layout, stripes would pass the queue. |
| How do other sites get chunks? | Whichever finishes takes the next, after a ping says that it is idle. | Fixed thirds make a job as slow as its worst link. |
| On what terms? | They use their own holders alone. | The older test of half the limit counts partials too, and would have kept ten years at one site. |

Only the chosen ones were built.

## Measurements

One site of ten nodes and the client shared eight cores of a busy machine, so times say little of ten machines. The last release's client, which asks for neither packing nor stripes, and the new one ran in turn against the same new nodes.
These are the last three of five runs of each for the map, and all three for the other. Every map's means were compared with its input.

| a map of 26 million groups, of one cell each, 60% of them dry | before | now |
|---|---|---|
| Busiest node's processor time, over the mean | 1.54 to 1.74 | 1.05 to 1.15 |
| Busiest node's bytes, over the mean | 3.66 | 1.02 |
| Busiest node's bytes for each group | 15.8 | 1.5 |
| All nodes' processor seconds, still falling as they warmed | 21 to 28 | 18 to 21 |
| Client's processor seconds, of which 0.8 start it | 4.4 to 4.7 | 3.6 to 3.9 |
| Seconds | 4.4 to 5.2 | 3.6 to 3.9 |

| two years of a global map, with three days of cells over France | before | now |
|---|---|---|
| All nodes' processor seconds | 9.5 to 13.8 | 1.0 to 1.4 |
| Busiest node's bytes for each group | 14.2 | under 0.01 |
| Client's processor seconds | 7.4 to 7.7 | 2.7 to 3.0 |
| Seconds | 5.7 to 5.9 | 2.1 to 2.4 |

The means were not timed one by one. The evenness of the first table is the stripes' alone, and the second table has no stripes. Sharing among sites is tested, but was not timed.

## What was missed

[A later page](even-flow.md) says what became of these, and times three sites.

- The client spends about 110 ns a group, down from 145, where the aim was 50. With nothing to receive or unpack it spends 42.
- Zarr and CSV still put early blocks in scratch files. If a stripe is lost, that may be most of the result.
- Empty groups still take their full room in a NetCDF file.
- A submitted job, and one with stages, stays at its site. A result by trixel has no stripes.

## Wrong guesses

- At first a stripe's lack of cells was final, as a coordinator's is. But one node that the client reaches, and its peers do not, would then fail a job that used to pass over it. No error of a stripe is final now.
- The usual hedge waits until half of the chunks are done. Two hung sites can hold two thirds, so a chunk at another site is hedged as soon as any chunk has shown how long one takes.
