# Results as Zarr, recut from the job's chunks

## The problem

xarray and GDAL should open a result by its address, and fetch only what they touch. Both take a chunk that they cannot find for missing values, which would be a wrong answer with no error.

## Chunks

We had planned to send each packed block as a Zarr chunk, unopened. That fails three ways. Zarr's chunks are regular, while a job's follow the time buckets, so its first may be short.
A block has 512 KiB of all entries, and ends in the middle of a row. And counts are packed as planes of bytes.

So the node recuts. A Zarr chunk is a row-major slab of up to 2 MiB of one entry. The node fetches the one or two chunks of the job that hold it, keeps them packed, and unpacks only that entry's blocks.
Readers ask for each variable apart and at once, so requests for one chunk share one fetch.

These are for a computed result of 12.4 million groups and two entries, through one of 15 local nodes on a busy machine. They are the three runs after a first, whose Zarr read took 1.24 s.

| | seconds | that node's processor seconds |
|---|---|---|
| xarray, all of it, over HTTP | 0.51, 0.49, 0.56 | 1.08 to 1.16 |
| Python's `result()` | 0.73, 0.66, 0.70 | 0.10 to 0.15 |
| `trixel result` to NetCDF | 1.42, 1.29, 1.41 | 0.17 to 0.24 |
| xarray: opening it, and one map | 0.05, 0.07, 0.07 | 0.07 |

That is 90 ns a group, against the 38 ns that unpacking and packing alone were measured to take. A one-core node would need over 20 s for the main job's ten years, and more with TLS.
We left it so: the port is for slices, and a whole result has a quicker path.

A request first waits for its chunks, holding no memory, and only then takes a turn at the memory for replies. 1,440 requests from 600 threads all got the right bytes.
While one user had 900 requests unread, `/healthz` took 6 ms, and that user's next request was refused at once.
On three sites of three, we killed, froze and wiped the serving node's two neighbours while new jobs were read. All 1,440 chunks had the right bytes, and the slowest took 4.1 s.

The cache was first keyed by the job's id. But clients draw ids, and an expired one may be used again, so a new job could have been given the old one's chunks. The key is now a digest of the job's record.

## Results by trixel

A file lists only the trixels that are not empty, which are known last. Zarr needs the shape first. Up to level 7 we list all 131,072 or fewer, so metadata never waits.
At level 16 the ids alone would take 275 GB, so above level 7 the metadata waits for the job.

## GDAL takes every error for missing values

We answer 410 or 503, and never 404, and xarray raises on both. But with a cancelled job, GDAL 3.10.3 drew a map of NaN, and said nothing.

| what GDAL was sent for the chunk | outcome |
|---|---|
| 410 or 503 | All NaN. |
| 200 for `HEAD`, and the error for `GET` | All NaN. We had guessed that it asks for the size first, but it streams chunks with one `GET`. |
| **200, with the error as the content** | It reports that the read failed. |

So a reader that calls itself GDAL gets the last. Nothing that a node sends can help when it is dead, and the guide says so.

## Signed addresses

An address has a user's name and an HMAC of that name and the job. It carries no right and no expiry: each read looks the user up, and makes a `Fetch` of no chunks, which checks rights, cancellation and expiry, even if the chunk is cached.
The key comes from the node's private key. A key for the whole federation would let any node serve the address, but it would have to be in the catalog, and so in every backup, and the address names one host anyway.

## A bug that this found

Python's `open()` works out the same mapping from groups to chunks. It took the rows of a curvilinear grid for periods, since they travel as a cycle.
A result of over 262,144 such cells came back mostly unset, with no error. One test now holds both readers to the command's file, and the node refuses to send a slab with a group that did not come.
