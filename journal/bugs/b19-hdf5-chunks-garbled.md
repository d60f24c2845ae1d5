# B19: compressed HDF5 chunks were stored as garbage

**How it showed.** With exit 0, bitshuffle with LZ4 gave 2.96e38 for 291.8 K unless a chunk was a whole number of 8 KiB blocks. An LZF chunk that
compressed to its own size was taken for a plain one. Edge chunks that HDF5 had left unfiltered were unshuffled all the same.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The first two were faults of jHDF's filters, which no test had compared with another writer over more than one shape. For the third,
the option is a flag of the layout message, not of each chunk's mask, and jHDF drops it.

**Fix.** `PluginCompression` decodes LZF, LZ4 and bitshuffle (plain, LZ4 or zstd), and checks every length. `HeaderMessages` reads the flag.

**Test.** `answers/test_chunks.py` writes every listed filter in every kind of chunk index, with random types and shapes of chunk, by h5py and hdf5plugin,
and every listed codec by zarr. It compares every cell. What else it found is under [B27](b27-sound-files-refused.md).

**Cost.** None measured. The tests need hdf5plugin. Datasets that were ingested from such files must be ingested again.

**Named types.** jHDF takes a dataset's reference to a named (committed) type for a type of its own. Such a variable was left out as holding no numbers, and levels of such a type were taken for 0, 1...,
so that `select` picked another. `Hdf5Storage.typeOf` now follows the reference (`test_variables_and_attributes_of_named_types_are_read`). Attributes of named types were always read rightly. For text of such a type, see [B103](b103-text-of-named-types.md).
