# B363: NetCDF-4's words lost their letters

**Found** by an independent check. Centimetres in Cyrillic joined millimetres, and one of two variables with Chinese names vanished.

**Cause.** NetCDF's library writes UTF-8 and leaves HDF5's flag at ASCII. jHDF believes the flag, and keeps a group's children in a map by their garbled names.

**Fix.** `Hdf5Text` decodes the bytes of strings, and `Hdf5Links` those of names. `FormerNames` lets a dataset with garbled words take its next files. Two groups whose names differ only in such letters are refused, since jHDF gives no way to open the second.

**Test.** `test_netcdf4_s_words_keep_their_letters`, in `testing/e2e/answers/test_descriptions.py`. `FormerNamesTest` has the earlier datasets.
