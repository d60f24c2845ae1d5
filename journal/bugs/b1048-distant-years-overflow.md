# B1048: `polyfit` and `interp` overflowed 292 years from their origin

**Found by** an independent check.

**How it showed.** A trend over 2015 to 2300 was -0.95 a year, for 10.26.

**Cause.** To divide microseconds by a nanosecond, numpy first casts both to whole nanoseconds, which wrap.

**Fix.** Durations become floats in their own unit, and are scaled afterwards.

**Test.** `python/test_replaced_methods.py`.
