# B1059: Reductions of seconds came in nanoseconds

**Found by** an independent check.

**How it showed.** With xarray 2025.6 to 2026.2, a maximum of 980 seconds was 9.8e11.

**Cause.** Those releases decode any variable with units of time as a duration, which was then cast to a float.

**Fix.** Only a coordinate that the nodes mark with a `dtype` is decoded so.

**Test.** `python/test_lowering.py`, `test_seconds_are_plain_numbers`, which can fail only with those releases.
