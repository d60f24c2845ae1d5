# B357: The reading keeps the earlier day's value

**Found** by an independent check. It showed when the slider moved and the pointer did not.

**Cause.** Only the pointer's movement made a reading.

**Fix.** Each drawing of the map makes it again.

**Test.** `test_the_reading_follows_the_slider_and_an_empty_trixel_counts_zero`, in `testing/e2e/python/test_console.py`.
