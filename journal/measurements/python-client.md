# The cost of the Python client

The targets were at most 20 ms added to a small job, and a large result within 1.5 times the command's time. Both were met on one local node, and later sections have more nodes.

`testing/bench/python/python_client.py` times each way in turn. The node and the client shared 8 cores, on a machine that was heavily loaded with
other work (a load average of about 60 on 32 cores). So the ratios say more than the times, and even they are rough: the ranges of the large result overlap.

| a small job, 200 times; ms | median | range |
|---|---|---|
| The bare `Fetch` call, with its frames dropped | 7.3 | 5.6 to 13.3 |
| `compute()` | 12.1 | 9.5 to 23.7 |
| `compute()` with the time omitted | 17.1 | 13.6 to 26.7 |

The client adds 5 ms, or 10 ms if it must first ask for the coverage. That question waits for the catalog, so between distant sites it will add
a whole write's time, and pass the 20 ms. That was not measured. Selecting both ends of the time avoids it.

| 31 million groups of two entries, 498 MB, three times; seconds | median | range | against the command |
|---|---|---|---|
| The command, to NetCDF | 2.77 | 2.67 to 4.63 | |
| `download`, to NetCDF | 3.40 | 2.96 to 4.93 | 1.23 |
| `compute` | 1.41 | 1.35 to 2.13 | 0.51 |
| `open`, then `load` | 2.80 | 2.66 to 4.85 | 1.01 |
| The command, to Zarr | 3.73 | 2.69 to 4.37 | |
| `download`, to Zarr | 4.96 | 2.79 to 4.97 | 1.33 |

The command's times include its start, and Python's leave out the 0.7 s of `import trixel`. One node gives no stripes.

An ingest of those 31 million cells from memory took 1.8 s (1.6 to 1.8).

## From many nodes

On 180 machines, 237 million groups took 45 s from Python and 19 s from the command. Python used 52 s of processor, so it seemed bound to one core.

To reproduce that, we made 1,100 days at one degree, with one cell in each of 71 million groups, and two entries: floats, and whole numbers. They come as 4,400 blocks, and take 251 MB packed and 1.1 GB unpacked.
The machine's load average was 130 to 310 on 32 cores throughout, so processor time and counts say more than seconds.

The first guess was slow unpacking, or the NetCDF library. But one thread that replayed the recorded frames into a NetCDF file took 3.1 s of processor, where the real download took 8 to 10 s.
The rest went on handing over the interpreter's lock. Each call to numpy, Zstandard or gRPC releases it, and a thread for each stripe was waiting for it: there were 25 to 30 context switches for each block.
The floor is about 1.5 s of processor: 0.9 s to decompress, and 0.6 s to write to the page cache.

| 8 nodes, to NetCDF; each row adds one change; one run each | seconds | processor seconds | thousand context switches |
|---|---|---|---|
| Before | 4.6 | 6.5 | 120 |
| Blocks are unpacked 4 MiB at a time, by up to eight writers | 3.8 | 6.7 | 88 |
| Whole slabs are not copied, and parts are copied without releasing the lock | 3.7 | 6.5 | 70 |
| gRPC reads replies in the calling thread | 2.8 | 5.0 | 33 |
| The command, within minutes of those | 3.4, 4.0 | 7.7, 7.2 | |

By itself, the last change halved the cost of receiving (1.8 s of processor to 1.0), and gained the old download nothing. Batches need `numcodecs`, which decodes many Zstandard frames in one call, in place of `zstandard`.

| three runs of each, in turn; seconds | the command | Python before | Python now |
|---|---|---|---|
| 32 nodes and 32 cores, NetCDF | 8.2, 3.3, 4.4 | 11.7, 9.1, 9.0 | 5.0, 5.1, 8.6 |
| The same, Zarr | 8.8, 5.2, 8.2 | 12.8, 10.3, 21.3 | 4.3, 8.6, 7.4 |
| 8 nodes, where other work left each client about one core, NetCDF | 7.4, 5.5, 6.5 | 6.3, 6.7, 6.5 | 6.0, 5.3, 5.9 |
| The same, Zarr | 17.0, 12.4, 13.5 | 12.3, 12.1, 10.9 | 8.7, 8.3, 8.1 |

By the first row's medians, Python took 2.1 times the command's time, and now takes 1.15; its worst pair is 1.9. After the last runs, both of Python's files were compared with the command's, and were identical.
The interpreter's lock is now held for about 20 ns a group, which would be 5 s for the ten years. These runs did not repeat that job on 180 machines.

Two things were not built. Reusing buffers would save up to a tenth of the processor time, to judge by a run in which malloc kept its memory. Worker processes would avoid the lock, but each would pay 0.7 s of imports, and gRPC does not survive a fork.

## CSV

pandas formatted every label of every line anew: 5.9 million lines took 28 s, against the command's 3.9 s. Now each label is formatted once, and orjson formats the numbers.
For 24 million lines Python took 15.2 and 13.8 s, and the command 8.0 and 9.6 s. That is 1.9 and 1.4 times, and so does not reliably meet the target.
Polars would format on all cores, but it is a very large dependency for a format that suits small results, and was not tried.

## A small job again

| medians, in ms, on the same busy machine | the bare call | `compute()` | with the time omitted |
|---|---|---|---|
| One node, 200 times | 31 | 43 | 59 |
| Three sites, 40 to 120 ms apart, 40 times | 133 | 146 | 267 |

With both ends of its time, a job takes 12 or 13 ms longer, on a machine that ran four times as slowly as for the first table. With the time omitted it misses the 20 ms, by a whole round of the catalog between distant sites.
To mend that, the nodes would have to fill in omitted limits when they confirm the job.
