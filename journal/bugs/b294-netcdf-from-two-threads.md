# B294: a download beside an ingest crashed Python

**How it showed.** A segmentation fault, within seconds.

**Found by** an independent check.

**Cause.** The client and xarray each had a lock of their own for the NetCDF library. Also, `to_netcdf` defines variables under no lock, so two ingests that write a temporary file crashed too.

**Fix.** Every call that the client makes of the library holds xarray's lock.

**Test.** `python/test_threads.py`, and `test_a_download_holds_xarrays_lock_while_it_is_in_the_netcdf_library`, in `python/test_labels.py`.
