# B427: Data that xarray could not write was refused from memory

**Found** by an independent check. `store.ingest` refused a real file with both `_FillValue` and `missing_value`, float16 values, an interval as a coordinate, and some names of attributes.

**Cause.** A corner of a new dataset is written as NetCDF, to raise the reader's doubts, and a failure to write it refused the data.

**Fix.** Those are mended before writing, and the corner is tried again without its encodings. One that still cannot be written raises no doubt.

**Test.** `test_what_xarray_cannot_write_is_stored`.
