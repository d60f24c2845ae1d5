# B202: a mosaic dropped a failed download

An independent check found it. One empty `.nc.gz` took a mask from 16 cells to 12, and nothing was named.

**Cause.** `Mosaic` had a silent filter of its own.

**Fix.** `Strays` is the one rule, and a mosaic reports its strays.

**Test.** `FileListingTest`.
