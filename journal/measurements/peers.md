# Making the peers fast

## The problem

The speed targets are ratios to other software, so a slow peer would meet them for us. Earlier trials had hand-tuned
Dask at 129 million cells/s a core. We tried to beat that before comparing anything with it.

The trials below are in millions of cells for each second of processor time, on one day of the data, the best of two to
five runs. The machine was shared and overloaded (load 60 to 160 on 32 cores): the same case moved by up to 40%.
[docs/performance.md](../../docs/design/performance.md) has the figures from a quiet one.

## Dask and numba

**The kernel.** A plain loop with precomputed index maps does 544. Summing each column on its own, and expanding a
mask row once for the rows that share it, makes the inner loop vector code: 1,304 from memory, and 2,006 in cache.

**The codec**, decoding alone, in chunks of 24 x 10 x 3600:

| | rain | dense | cloud |
|---|---|---|---|
| Blosc lz4 | 2,118 (8.5x) | 2,969 (1.00x) | 1,545 (3.2x) |
| Blosc lz4hc | **2,547** (8.9x) | 822 (1.02x) | **3,038** (5.5x) |
| shuffle, lz4 | 986 (7.8x) | 723 (1.78x) | 1,575 (3.2x) |
| shuffle, lz4hc | 1,138 (9.0x) | **901** (1.88x) | 2,732 (4.6x) |
| bit shuffle, lz4 | 388 (4.5x) | 503 (1.80x) | 1,523 (4.7x) |
| zstd 1 | 729 (9.9x) | 300 (1.30x) | 888 (5.9x) |
| shuffle, zstd 1 | 281 (9.1x) | 286 (1.85x) | 604 (5.8x) |

The bold ones are used. A codec that does not shrink the data is covered by the uncompressed peer.

**The reading**, for the whole main job: 261 through the Zarr library (230 in chunks of 30 rows instead of 90), 440
when the task decodes the chunk files itself into one buffer, and 1,003 from uncompressed mapped files. Chunks of 4 or
12 hours, which fit the core's cache, were no faster than those of 24 (505 and 518, against 537 to 645). All three
ways stay in the table, since which of them is "the best peer" depends on whether the archive may be stored raw.

## The direct reader's idle cores

On the quiet machine the direct reader (as of `5c5f993`) kept three to five of eight cores busy, while the mapped peer,
with the same Dask graph and kernel, had no such trouble. The trials here ran at a load of about 300.

**Decoding does not hold Python's global lock.** With forced switches turned off, a second thread ran 2,750 times during
300 decodes, and never during a control that holds the lock. But the reader went back to Python for every chunk, to
open a file, read it into new memory, decode and reduce, and each of those gives up the lock and must get it again.

So a task is now one compiled call, as the mapped peer's is. The store is sharded Zarr 3, mapped beforehand, and numba
calls Blosc through ctypes, into one buffer. With no cost for each chunk, chunks can be one hour of 10 rows (144 kB).
Four runs of each whole job, old and new side by side:

| | main: before | after | dense: before | after | mapped, either job |
|---|---|---|---|---|---|
| processor seconds | 1.03 to 1.11 | **0.64 to 0.67** | 1.97 to 2.06 | **1.04 to 1.08** | 0.55 to 0.73 |
| of those, in the system | 0.09 to 0.13 | 0.00 to 0.02 | 0.32 to 0.34 | 0.01 to 0.03 | 0.00 to 0.03 |
| times that a thread slept | 622 to 999 | 329 to 470 | 995 to 1,558 | 261 to 349 | 290 to 422 |
| threads running or ready | 6.6 to 6.9 | 6.7 to 7.3 | 6.8 to 7.2 | 7.3 to 7.5 | 6.4 to 7.6 |

**We did not reproduce the idle cores,** as the last row shows: on an overloaded machine, waiting for a core hides any
other wait. The extra sleeps and system time are the likely cause, and are gone, but only a quiet run can confirm it.
Worker processes were not tried, since no lock is left inside a task for them to avoid.

Nothing else helped. On a sample of chunks, the best of nine runs or more, in millions of cells a processor second:

| decoding, and with the kernel | rain | dense (shuffled) |
|---|---|---|
| **lz4hc, 1 hour** | 2,771 and 1,171 | 991 and 670 |
| lz4hc, 4 hours | 2,841 and 1,263 | 977 and 682 |
| lz4hc, 24 hours | 2,339 and 1,243 | 840 and 652 |
| lz4, 1 hour | 2,070 and 1,009 | 706 and 530 |
| blosclz, 1 hour | 1,560 and 872 | 567 and 434 |

The chunk's length is within the noise here; we kept the one that fits a small cache too. Another build of Blosc,
NetCDF's, decoded as fast (2,940 and 1,149, against 2,962 and 1,107). A kernel that adds the two or three rows under
one mask row in a single pass was slower: 1,893 against 2,195.

## xarray

`coarsen` over all three axes does 25, 29, 43 and 42 in chunks of 10, 30, 90 and 180 rows. Reducing time first is
faster: 52 by `coarsen`, 57 by flox an axis at a time, and 64 by `resample`, which is kept as the flox row. On the quiet
machine it used less processor time than `coarsen`, but took longer. One flox call over all three axes failed with an
error from Dask about dimensions.

## DuckDB and Spark

Both get their keys precomputed. DuckDB does 37 with a semi-join and 42 with an inner one, 45 with a join for each hour,
and 50 when `perfect_ht_threshold` also lets it group in an array. With no join at all it does 132. Spark got a
broadcast join, lz4 and as many partitions as cores; we compared no alternatives for it.

## Wrong guesses

- **That 129 was near Dask's limit.** It is near the limit of reading through the Zarr library.
- **That processor time was guide enough.** On the quiet machine the direct reader kept only three of eight cores busy
  on the main job, which the overloaded one had hidden. See above.
- **That decoding held Python's global lock.** It does not.

## The shapes next to the main job

The peer to beat has a kernel for each, built as its first was. It adds a packed field's integers and scales only the totals, and it is given the polygon of each cell untimed.
Its result is now also divided in its tasks, and its fold has explicit loops, which matters for hourly groups. These kernels were not tuned further.

Four days on 8 cores of a quiet EPYC, at `ee0f0c9e`. Each figure is a median in seconds, and every answer of Trixel's was exact. Trixel warmed up for 6 s a job, and for 9 s at `bc7d2647`, which has the scan as it was before.

| job | at `bc7d2647` | Trixel | the peer | Trixel's speed over the peer's |
|---|---|---|---|---|
| main | 0.076, 0.096, 0.085 | 0.068, 0.076, 0.062 | 0.100, 0.096, 0.090 | 1.47, 1.26, 1.45 |
| real | | 0.054, 0.059, 0.051 | 0.109, 0.110, 0.095 | 2.02, 1.86, 1.86 |
| dense | 0.145, 0.147, 0.131 | 0.304, 0.326, 0.304 | 0.139, 0.126, 0.118 | 0.46, 0.39, 0.39 |
| packed | | 0.312, 0.317, 0.232 | 0.102, 0.099, 0.096 | 0.33, 0.31, 0.41 |
| difference | | 0.440 | 0.139 | 0.32 |
| finer | | 0.157 | 0.069 | 0.44 |
| hourly | | 0.578 | 0.120 | 0.21 |
| each cell | | 0.344 | 0.142 | 0.41 |
| 196 polygons | | 0.169 | 0.105 | 0.62 |
| 10,000 polygons | | 0.730 | 0.108 | 0.15 |

Between the two commits, dense and packed fields also came to be stored as [differences](../decisions/differences.md), which a scan must expand.
So those four rows (dense, packed, difference and finer) are of such frames. They were also not fully warm: on a busy machine, two days of `packed` took 1.31 processor seconds after 6 s of warming up,
and 0.65 after 22 s. We first guessed that the expanding loops never became vector code, and a profile showed that they do. Fully warm, dense took 0.48 processor seconds against the peer's 0.35,
and packed 0.63 against 0.29, of which expanding was half of the scan.

Differences are now written only on request. Without them, in one run on two days at a load of 165 and after 20 s of warming up, dense took 0.094 s against the peer's 0.072 (0.43 processor seconds against 0.38).
Packed took 0.102 s against 0.108 (0.36 against 0.26). They have not been timed so on a quiet machine, and `difference` and `finer` have not been timed again.

## Neighbourhoods, quantiles and many groups

The peer to beat now also has kernels for windows and offsets (shifted rows), `nearest` and `radius` (maps made untimed), and quantiles (a list for each group, with zeros only counted,
and a quickselect without branches). Each was written once for speed, and not tuned further.

Four days on 8 cores of an EPYC, three runs of each commit in turn, with `reuse: false`. **Four benchmarks ran side by side on its 32 cores**, without the launcher's training, and each job warmed up for only 5 s.
So these figures are lower than a quiet machine's: the main job is level with the peer here, and was at 1.3 to 1.5 above. Every answer of Trixel's was exact.

| job | seconds at `673f7d42` | Trixel | the peer | Trixel's speed over the peer's, by medians |
|---|---|---|---|---|
| main | 0.129, 0.117, 0.148 | 0.123, 0.140, 0.091 | 0.122, 0.116, 0.108 | 0.94 |
| nearest |  | 0.131, 0.142, 0.125 | 0.113, 0.094, 0.114 | 0.86 |
| 196 polygons |  | 0.149, 0.162, 0.149 | 0.109, 0.124, 0.100 | 0.73 |
| difference |  | 0.325, 0.337, 0.271 | 0.177, 0.146, 0.188 | 0.54 |
| finer |  | 0.173, 0.184, 0.151 | 0.095, 0.081, 0.081 | 0.47 |
| each cell | 0.662, 0.794, 0.622 | 0.382, 0.389, 0.361 | 0.163, 0.158, 0.147 | 0.41 |
| radius |  | 0.778, 0.945, 0.760 | 0.280, 0.241, 0.283 | 0.36 |
| dense median | 2.188, 2.971, 2.430 | 1.106, 1.042, 0.879 | 0.409, 0.332, 0.363 | 0.35 |
| window |  | 0.686, 0.641, 0.673 | 0.220, 0.179, 0.190 | 0.28 |
| hourly | 0.895, 1.009, 0.842 | 0.488, 0.558, 0.447 | 0.148, 0.136, 0.123 | 0.28 |
| quantile | 1.487, 1.140, 1.029 | 0.604, 0.568, 0.510 | 0.136, 0.148, 0.145 | 0.26 |
| offset |  | 0.464, 0.483, 0.435 | 0.106, 0.099, 0.098 | 0.21 |
| dense window |  | 1.088, 1.007, 0.909 | 0.226, 0.188, 0.196 | 0.19 |
| quantile of each cell | 2.531, 2.564, 2.082 | 1.396, 1.653, 1.437 | 0.275, 0.293, 0.263 | 0.19 |
| 10,000 polygons | 0.635, 0.960, 0.769 | 0.579, 0.577, 0.477 | 0.096, 0.102, 0.108 | 0.18 |

Nothing was changed for `each cell`. It was a node's first job in the earlier commit's runs and its third in the later one's, so its gain is probably that of a warmer node. `dense median` was first and then second.

In these runs a node kept the regions files that it had last parsed. **That cache was taken back**, since it held users' text after their jobs had expired. So for 10,000 polygons the earlier commit's
figures stand, which are 0.13 of the peer's speed, and 196 polygons may be a little slower than above. The rest of the time of 10,000 polygons is
largely the catalog's: the 5.6 MB are compressed once, expanded twice and stored, on one thread, for every job. A job's record would have to name a stored file by its checksum.
