# The cost of the Python client

The targets were at most 20 ms added to a small job, and a large result within 1.5 times the command's time. Both were met on one local node.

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

The command's times include its start, and Python's leave out the 0.7 s of `import trixel`. One node gives no stripes, so fetching from many nodes
is tested but not timed. Nor is CSV, which pandas writes on one core, and the command on all.

An ingest of those 31 million cells from memory took 1.8 s (1.6 to 1.8).
