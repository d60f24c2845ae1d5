# B1050: one expression mixed two versions

**Found by** an independent check.

**How it showed.** After an ingest, groups had the old version's classes and the new one's cells, and a frequency was 1.5.

**Cause.** A graph ran at the newest version at which any operand had been taken, though its shape, and the values that some steps read at once, were of an older one.

**Fix.** Every graph runs at the newest version. It is first checked there: the steps that it shows, and the values that it has read. See [the decision](../decisions/newest-version.md).

**Test.** `python/test_newest_version.py`.
