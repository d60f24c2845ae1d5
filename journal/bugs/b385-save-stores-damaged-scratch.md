# B385: a save stored a damaged scratch file

**Found by** an independent check.

**How it showed.** A block of the file read as zeros. The save succeeded, and stored them.

**Cause.** `ResultSpool` had no checksum. Nor had a mosaic's `SpooledRows`, or a result file's `EarlyBlocks`.

**Fix.** `CheckedValues` keeps a CRC32C in the heap for each 8 KiB, `SpooledRows` one for each row, and `EarlyBlocks` one for each block.

**Test.** `CheckedValuesTest`.
