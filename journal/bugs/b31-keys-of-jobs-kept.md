# B31: the keys of every job's regions were kept

**How it showed.** 26 valid jobs, one at a time, whose GeoJSON had long property names, stopped every node of a site.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Jackson's `JsonFactory` keeps a table of the keys that its parsers have met. Those of `GeoJson` and `JobTextParser` are static, so the table outlived the jobs, outside every budget.

**Fix.** Both factories have that table turned off.

**Test.** `test_the_keys_of_regions_are_not_kept`, in `testing/e2e/hostile/test_exhausted_heaps.py`.

**Cost.** One more string for each key that is read.
