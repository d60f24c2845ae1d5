# B435: a rotted manifest made a backup of an older catalog

**How it showed.** One bit flipped in a node's `MANIFEST`. `backup` exited with 0, and its file recovered half of the cells.

**Found by** an independent check of B391's fix.

**Cause.** RocksDB takes a record that runs past the file's end for a torn write. The checkpoint then opened with earlier tables, whose checksums were right.

**Fix.** A checkpoint must have at least the writes that the store had before it.

**Test.** `aManifestThatHasRottedIsNotExported`, in `RocksStoreTest`.
