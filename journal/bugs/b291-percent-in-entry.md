# B291: An entry with `%` in its name is missing over HTTP, or is another

**Found** by an independent check. GDAL showed `wet_%` as missing, and both readers gave `p%41` the values of `pA`.

**Cause.** Readers put an array's name into an address without escaping it.

**Fix.** The store lists such a name escaped, as `wet_%25`, and Jetty accepts that. The plain name cannot be served, since aiohttp turns `p%41` into `pA` before it asks.

**Test.** `test_a_percent_sign_in_a_name_is_escaped`, in `testing/e2e/python/test_zarr_over_http.py`.
