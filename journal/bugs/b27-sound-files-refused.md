# B27: sound files were called damaged

**How it showed.** Three kinds of file that the documents list were refused: strings with the shuffle filter; a fixed array of over 1,024 chunks, some
never written; and a GRIB2 field in JPEG 2000 whose bitmap leaves no point.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Strings went through jHDF's own pipeline, which applies filters that a chunk skipped. Its fixed array reads pages that were never written.
The empty field has no image, and its size was checked all the same.

**Fix.** Strings go through the same chunks as numbers. `ChunkArrays` reads fixed and extensible arrays, so gaps along an unlimited dimension are no longer
refused either. An empty field is all missing, in any packing.

Of the same kind, and now read too: Blosc with Snappy (`BloscSnappy`); two compressors in a row on numbers that do not compress, in HDF5 and Zarr;
and a layout message of HDF5 2.0 that later attributes have pushed out of its header's first block.

**Test.** `answers/test_chunks.py`.

**Cost.** None.
