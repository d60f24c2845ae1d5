# Making the peers fast

## The problem

The speed targets are ratios to other software, so a slow peer would meet them for us. Earlier trials had hand-tuned
Dask at 129 million cells/s a core. We tried to beat that before comparing anything with it.

The trials below are in millions of cells for each second of processor time, on one day of the data, the best of two to
five runs. The machine was shared and overloaded (load 60 to 160 on 32 cores): the same case moved by up to 40%.
[docs/performance.md](../docs/performance.md) has the figures from a quiet one.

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
  on the main job, which the overloaded one had hidden. We suspect Python's global lock, but have not shown it. Decoding
  from inside the numba kernel, or in worker processes, is the next thing to try, and could more than double this peer.
