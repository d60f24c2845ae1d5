# B47: a constant GRIB2 field was read a hundred times too small

**How it showed.** Twelve times 273.5 K, written by NCEP's library in complex packing with a decimal scale of 2, read as 2.735.

**Found by** an independent tester of the clients.

**Cause.** For a constant field that library writes no groups, and the value itself as the reference. Trixel knew that only of the other packings.

**Fix.** A field without groups is constant, and is not scaled, as in ecCodes.

**Test.** `test_a_constant_field_in_complex_packing_is_not_scaled`, in `answers/test_meanings.py`.

**Cost.** None.
