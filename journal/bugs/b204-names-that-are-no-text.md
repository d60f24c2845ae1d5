# B204: two names that were not UTF-8 were one granule

An independent check found it. The second of two stations' files replaced the first.

**Cause.** The JVM decodes every such byte as U+FFFD.

**Fix.** `GranuleName` follows that sign by the byte. Names that are text stay as they were.

**Test.** `test_load_outcomes.py`: `test_names_that_are_no_text_stay_apart`.
