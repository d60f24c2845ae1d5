# B353: A series' axis loses its first digits

**Found** by an independent check. 130,000,000 read as 30,000,000, and minus signs vanished.

**Cause.** The margin had a fixed width.

**Fix.** The margin follows the longest label, and labels keep 15 digits. A crowded legend labels only its ends. A series is also placed by its times, and broken at its gaps.

**Test.** `test_the_labels_of_a_series_are_whole_and_distinct`, in `testing/e2e/python/test_console.py`.
