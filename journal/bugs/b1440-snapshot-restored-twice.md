# B1440: a snapshot of `dir` that was restored twice erased the later cells

**Found by** an independent check of the fix for [B1380](b1380-snapshot-of-dir.md).

**How it showed.** The first restore kept the later pieces. A second, from a fresh copy of the same snapshot, swept them.

**Cause.** The first start wrote its lower count over the disks', so the only evidence was the mark in the `dir` that was then replaced.

**Fix.** A clock that finds a disk ahead of it takes that count, durably, so no disk's count ever falls.

**Test.** `test_recover_names_what_is_gone_and_the_later_folder_still_has_it[True]`, which now restores twice.
