# B385: a save stored a damaged scratch file

**Found by** an independent check.

**How it showed.** A block of the file read as zeros. The save succeeded, and stored them.

**Cause.** `ResultSpool` had no checksum. Nor had a mosaic's `SpooledRows`.

**Fix.** `CheckedValues` keeps a CRC32C in the heap for each 8 KiB, and `SpooledRows` one for each row.

**Test.** `CheckedValuesTest`.
