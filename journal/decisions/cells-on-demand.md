# Cells on demand: holders pick, and the coordinator sends a dense slab

This is a part of [the xarray track](xarray-track.md). [The manual](../../docs/guide/python-cells.md) says what it does, and has figures.
Those are of the first form of the slab (commit 63e4c9cc), and should be taken again on a quiet machine.

## The problem

Python could get cells only as files, through the Java command, or by a job that made each cell a group. xarray's fallback, Dask and xclim need a plain lazy array:
at one snapshot, under an export's rights, and moving only what is selected.

## How a grid's cells travel

The plan was to build on `Export`. That sends encoded pieces, and Python has no decoder.

| option | why not, or why |
|---|---|
| A decoder in Python | Every codec twice, and again for each new one. Not built. |
| A job by `grid` and `step` | It needs nothing new. But it took 26 s for 100 million cells where the slab took 4.9 s, and 25 s against 6.0 s for 30 years of days. It turns -0 into 0, lacks an export's rights, and may cross sites. |
| Holders send excerpts, and the coordinator decodes | A station would move its whole patch, of up to 2,048 cells, with all its layers, and one node would decode it all. Used only for rows. |
| Each patch goes on to the client | Python would pay for every patch, and a coarse grid has tens of thousands. A decoded piece has no bound on its size either. Not built. |
| **Holders pick, and the coordinator fills a slab** | A request names at most 2^21 values, so its memory is known at once. The client copies one block. A failover repeats the request. |

Those timings are medians of three, one after the other, on one node of 2 processors. The machine's 32 cores had a load of 130, so only the ratios mean much.

- **The snapshot** is kept by an export's record. The first read makes it, so `store[name]` writes nothing to the log. A process keeps one id for each dataset and snapshot.
- **A rectilinear slab must be filled exactly,** or the read fails. So a mistake in leaving out tiles cannot show as missing values. A curvilinear grid may lack cells, and has no such check.
- **Points** prune tiles by their trixels. Locating them at level 20 was 40% of a track's samples, so it is now done at the tile's own level.

## Speed, and what did not help

| change | effect |
|---|---|
| The slab holds the bytes that are sent, as float32 while that is exact, and takes runs by `arraycopy` | The first form (commit 63e4c9cc) scattered single doubles, and those loops were 36% of the Java samples. The node's processor time fell only from about 2.4 to 1.9 s for 100 million values, which is near the noise. |
| The client copies each reply at once, and keeps no list | 2.3 to 1.7 s of its processor time in one case, and 1.8 to 1.7 s in the other. |
| Requests of 2^18, 2^19, 2^20 or 2^21 values | The client took 3.2, 2.1, 1.9 and 1.7 s, and the node 3.4, 2.1, 1.9 and 1.9 s. 2^20 stays, since a small node can hold several. |

What is left is spread thin: copies in gRPC and protobuf, TLS, and page faults. Filling the result takes 0.06 s, so a bulk read is about 15 times its floor.
A plain NetCDF file in the page cache is near that floor, and no read through a socket will match it. Fewer bytes would help most, which means a decoder at the client.
All requests of a process go through one coordinator. Spreading them over a site has not been tried.

## Three traps in xarray

- **Its lazy pointwise indexing** keeps an int64 for every dimension of every value: 1.3 GB for 5,000 stations over 30 years of days, by arithmetic. `Selection` keeps indices that broadcast.
  It overrides `_oindex_get` and `_vindex_get`, which are private. Only xarray 2026.9.0 was tried.
- **It names Dask arrays after the arguments of `open_dataset`.** Two snapshots that were opened alike would be one array to Dask, and their difference 0. The engine's variables add their own token to the name.
- **The NetCDF engine claims any address,** so `engine="trixel"` cannot be left out.

## Labels

`descending_axes` is an attribute, as `first_longitude` is, so no stored format changes. Keeping a file's axes verbatim was considered, for float32 and Gaussian latitudes.
It would have given jobs and cells different labels, so both keep microdegrees. A local array from the same file may therefore not align with a plain dataset's latitudes.

## Tables of cells

Matchups were had by `trixel: 20`, which merges whatever shares 10 metres: every report of a station, and a radar's sweeps.

| key of a row | why not, or why |
|---|---|
| A trixel and a short period | Still not unique. |
| A hash of granule and index | It collides. |
| Rows that bypass the groups' states | A second path through scan, merge and delivery. |
| **The granule's number, and the index in its file** | It is one more sparse grouping, so joins, loops, quantiles, failover and the writers work as they are. |

- Every node must number the granules alike, even across a compaction. They are listed by their own times, which compaction copies, and sorted by name. An order by time would have depended on the job's range.
- A partial leaves out groups without values, so a row of missing entries vanished. The reference found that. Such a job now has a hidden `count(1)`.
- **It is slow for large tables.** Under that load, 5 million rows with a partner took 30 s, where `store.rows` took 2.9 s, and the 6,722 rows that passed a test 0.5 s.
  The client took 23 s of processor time and the node 16. The client's `numpy.unique` was suspected and replaced by a sort, but that has not been timed.
  There is one chunk, on `PlainScanner`, which is halved until it fits. Chunks from the granules' sizes would run in parallel, but those sizes must then be the same at every node.

## What to do next

1. Judge a table by the rows that pass. Today a rare match in a vast swath is refused for its driving cells.
2. **A forecast against its truth is not on the nodes.** `truth.sel(time=fc.time + fc.lead)` fetches just those steps, within `max_cell_bytes`. A job needs a join whose time is shifted, by a constant or a loop variable.
3. **A job cannot interpolate a partner.** Python fetches the cells round each point of a track instead. A `match: bilinear` would need a halo of one cell.
4. A swath is not pinned when it is taken from the store. The operands of one step are fetched at one snapshot, but a later step may see a later version. `store.at` avoids it.
5. Narrow the excerpts of `ReadRows` to the wanted layers at their holders.
6. `counts_once` has no test that spans two pages of a listing, which takes over 1,024 batches.

## Opening and reading, against files

These are seconds to open a dataset and read a selection of its float32 values, as medians of three runs in turn, from `testing/bench/python/cells.py`.
One node of 2 processors and the client shared a busy machine of 32 cores, so the times are rough. The files were in the page cache.

| selection | values | Trixel | plain NetCDF | deflated NetCDF |
|---|---|---|---|---|
| one value | 1 | 0.04 | 0.009 | 0.025 |
| a small box, for 96 hours | 42,000 | 0.035 | 0.010 | 1.2 |
| one global map | 1.0 million | 0.07 | 0.009 | 0.024 |
| one cell's 30 years of days | 11,000 | 0.14 | 0.05 | 1.4 |
| 96 global maps | 100 million | 1.2 | 0.09 | 1.3 |
| 30 years of days | 105 million | 1.5 | 0.17 | 1.5 |

From an open dataset, 5,000 stations for 96 hours took 0.2 s, and so did a track of 100,000 points. A job's table takes several microseconds a row, so leave rows out with `drop=True`.
