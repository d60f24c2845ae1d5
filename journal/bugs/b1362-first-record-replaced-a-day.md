# B1362: the next day's first record replaced the whole day before

**Found by** an independent check of the fix for [B1323](b1323-next-granule-shares-an-end.md).

**How it showed.** A namesake that had only the instant at which the stored granule ends replaced it.

**Cause.** The shared part is measured by the shorter span, of which one instant is all.

**Fix.** A granule that begins at the stored one's last instant is no new edition. Measuring by the stored span was the other choice, but a correction may keep only a few cells.

**Test.** `test_a_granule_replaces_only_one_whose_times_it_meets`.
