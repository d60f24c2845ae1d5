# Reading files

## The problem

Ingest must read NetCDF, HDF5, Zarr and GRIB2 exactly as netCDF4, h5py, zarr and cfgrib do, in a 1 GiB heap, and refuse
whatever it cannot. No Java library reads all four. Earlier trials had shown that those there are can be wrong without
saying so: jHDF gives zeros for unwritten chunks. A wrong value that is stored is wrong in every later job.

## The choice

Each format provides only named arrays, their attributes, and one decoded chunk at a time (`array/Chunks`). One package,
`cf`, says what they mean, and one class, `ArrayReader`, turns chunks into bands of rows.

| format | the library does | we do | why not leave it all to the library |
|---|---|---|---|
| NetCDF-3 | netCDF-Java 4.5.5: the header, and where each variable lies | bulk reads; bounds checks | it pads a truncated file with zeros, and allocates whatever a header's lengths say |
| HDF5, NetCDF-4 | jHDF: groups, headers, attributes, chunk indices | dimensions; fill; the filter pipeline | it ignores fill values, the mask of skipped filters and Fletcher checksums; netCDF-Java 4.5.5 lacks superblock 3 |
| GRIB2 | netCDF-Java: sections, unpacking, WMO's tables | framing; scaling; axes | its scanner skips damaged messages; it scales, and holds corners, in float32; its top level writes index files |
| Zarr | Jackson, zstd-jni, c-blosc, the JDK's zlib | the meaning of the metadata; shards | zarr-java 0.0.9 has no zstd or big-endian types for version 2, and its unsigned types need a netCDF-Java that is not on Maven Central |

The last column comes from reading the libraries' sources. Zarr is the one place where we wrote what a library offers.

## Chunks that span many steps

Ingest reads a step at a time. A file chunked for time series makes every step touch every chunk, so once those exceed
the cache, each is evicted before its next use. We keep only as many steps of each chunk as let one step's parts all fit.
`ArrayReaderTest` counts the decodings with a cache of about a third of the array: 4 of each chunk, against more than 90
when whole chunks are kept. An entry also leaves as soon as all of it has been read, so ordinary files hold almost nothing.

## Speed

`ReadSpeed` on the files of `large_files.py`: 240 steps of 720 x 1440, 87% zeros, latitudes falling and longitudes from
0, so every step is reordered. One run each, a cold JVM with a 1 GiB heap, files in the page cache. The machine was
shared and overloaded (load 50 to 70 on 32 cores), so these are by the thread's processor time; trust the scale only.

| file | million values a second | the library's own reads, without masking or reordering |
|---|---|---|
| NetCDF-3, float32 | 141 | 146 |
| NetCDF-3, packed int16 | 157 | |
| NetCDF-4, contiguous | 144 | |
| the same, (time, lon, lat) | 104 | |
| the same, (lat, lon, time) | 31 | |
| deflated, a step a chunk | 35 | 29 |
| deflated, chunks of 240 x 60 x 60 | 7 | 0.14 (two steps timed) |
| Zarr 3, zstd, xarray's chunks | 85 | |
| a swath of 8 million cells, with positions and times | 16 | |

Opening took 250 to 360 ms of processor time, and 740 for Zarr, nearly all of it loading classes: a second file opened
in 10 to 22 ms. Zlib takes about two thirds of the time of the deflated file.

## How we know that it is right

`src/test/fixtures/generate.py` writes small files with xarray, netCDF4, h5netcdf, h5py, zarr and ecCodes, and records a
hash of every position, time, bound and value as Python reads them. It does the same for 13 real files. The tests
compare hashes, and cut files short at up to 1,500 lengths each. A one-off run on 80 larger and odder files (70,000
chunks, 700 variables, each GRIB packing at 8 to 24 bits) gave 69 equal, 9 refused, and the 2 below that differ from cfgrib.

Jazzer ran for two minutes on each of two targets and found nothing: 131,354 files, and 50,345 edited Zarr stores.

## Wrong guesses

- **That netCDF-Java's reads were slow,** since it converts a number at a time. They are as fast as our whole path. What
  our reads gain is one cache for all formats, and masking and reordering within the same time.
- **That superblock 3 was all that "latest" needed.** HDF5 2.0 writes version 5 of the layout message for compressed
  datasets, and jHDF 0.13 rejects the whole group. `NewLayouts` shows it as version 4. Its new compound types lie in
  checksummed heaps too, and are refused.
- **That jHDF's chunk indices could be trusted.** It numbers chunks across the present shape where HDF5 uses the greatest,
  and loses count at a gap in an extensible array. We give it the right shape, and refuse gaps.
- **That JPEG 2000 in GRIB just worked.** The library stops reading after as many bits a point as the field's depth. Our
  48-point test field would not decode at all; we now lift that limit.
- **That cfgrib is always the standard.** For a westward scan across 0°, and for a field stored by columns, it differs
  from ecCodes' own list of points. We agree with the list.
- **That catching `OutOfMemoryError` was enough.** With one to three bytes changed at random, NetCDF-3 headers made the
  library exhaust a 1 GiB heap hundreds of times in 12,000 trials, and stalled the tests under a large one.
  `HeaderBounds` now checks the lengths first. jHDF did so once in those trials: it can still ask for up to 2 GiB, which
  ends in a refusal.
- **That a file with no usable time is timeless.** A track whose time had the units `seconds` passed as a timeless grid
  until we made an ill-formed time a refusal.

## A decision that the conventions leave open

A GHRSST swath has a time dimension of length 1, so by the letter it is a curvilinear grid with one step. Then the second
granule would be refused as another grid, and the cells of the real sample would be up to 99 minutes from their true
times. We read `sst_dtime` as its producers define it, which makes the file a swath.
