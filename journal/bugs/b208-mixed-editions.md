# B208: a bulk ingest mixed two editions of a file

An independent check found it. One version had 215 old steps and 425 new.

**Cause.** Each part opened the file anew, and only an open file was watched. A mosaic's strips did the same.

**Fix.** A file in several parts has its fingerprint compared before the first part and before the commit. Comparing at each opening would walk a large Zarr store once for each part. A mosaic compares after each strip.

**Test.** `IngestFilesTest.aFileInSeveralPartsIsRefusedOnceItHasChanged`.
