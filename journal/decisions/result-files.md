# Writing result files

## The problem

The ten-year daily job gives 3.8 GB, and the limit is 16 GB, but a client has a 1 GiB heap and no C libraries. Blocks
come in any order, and twice after a failover. A result by trixel does not know its own axis until the last block.

## What we chose

**One order for every format.** A block that is next in row-major order is written at once; an early one waits in a
file of its own. Repeats are dropped, and a gap fails the result instead of leaving zeros in it. Each format then only
appends. The alternative, writing each block in its place, suits NetCDF alone and would not notice a gap. Groups by
trixel are kept on disk as sorted runs, and merged.

**NetCDF-3, with 64-bit offsets.** The Java library (`cdm` 4.5.5) writes NetCDF-4 only through the C library. The price
is no 64-bit integers and no compression. A variable may not pass 4 GiB, so from 2 GiB on we make its first dimension
unlimited, which moves the limit to one period of it.

**The library writes the header and coordinates, and we put the values in.** We built both ways. All figures are single
runs on a shared 32-core machine with a 1 GiB heap. They include making the values, sixteen blocks at a time in shuffled
order, and the final sync.

| 3.8 GB, two entries | seconds |
|---|---|
| NetCDF, all through the library, which copies a byte at a time (commit 76a41a2) | 24.5 |
| NetCDF, values written in bulk into the room that the library leaves (kept) | 13.7 |
| Zarr, a slab at a time (commit 76a41a2) | 14.2 |
| Zarr, six chunks compressed at once (kept) | 9.6 |

Other single runs: 16 GB of NetCDF, with two variables of 8 GB, took 49 s; 50 million trixels over two periods, 23 s;
a year of the same job as CSV (1.2 GB), 4.8 s. xarray read back the values of the first two, a sample for the 16 GB. From
a cold JVM a small result took 0.07 s as CSV, 0.15 s as NetCDF and 0.65 s as Zarr.

## Wrong guesses

- We took `zarr-java` 0.0.9 to run wholly on `cdm` 4.5.5. It writes floats, but for integers it calls a method that the
  old `cdm` lacks, so we encode the chunks of integer coordinates ourselves. It also cannot consolidate metadata.
- We allowed spaces in entry names. The NetCDF library turned them into underscores without a word, so they are refused.

## Later: no single order

With blocks from thirty nodes at once, nine in ten came early. NetCDF blocks now go straight to their places, and a Zarr chunk is written when its own groups have come. A set of ranges notices gaps and repeats.
Zarr's chunks shrank from 4 MiB to 1, so that few span two of a job's chunks. Blocks that must wait, as all early ones do for CSV, take up to 256 MiB of memory before any goes to a scratch file.
A NetCDF file is synced in the background after each 64 MiB, so that the disk works while the result comes. That was not timed.
