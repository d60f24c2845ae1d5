# B1042: `interp` ignored arithmetic on its targets

**Found by** an independent check.

**How it showed.** `x.interp(lat=x.lat + 5)` gave the stored values.

**Cause.** The targets were read from the labels of xarray's result, which are an array's own coordinate if it has one.

**Fix.** An array's values are the targets. Each replaced method now takes only the signature, types and options that it lists, and leaves the rest to xarray.

**Test.** `python/test_replaced_methods.py`.
