# B1176: the two readers put dates before 1582 days apart

**Found by** an independent check.

**How it showed.** 1 June 1250 was 8 June by the command and 1 June from Python, so the same data was held twice.

**Cause.** Python took a date of the mixed calendar by its fields.

**Fix.** It goes by the date's Julian day, for steps, bounds and a swath's times. The new comparison of the readers also showed that Python gave a `noleap` daily mean no period if a step spanned 29 February, which is mended too.

**Test.** `python/test_readers_agree.py` gives both readers seeded data in six geometries and five calendars and eras, and compares the bits.
