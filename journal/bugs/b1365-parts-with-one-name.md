# B1365: parts of two granules got one file name

**Found by** an independent check of the fix for [B1321](b1321-export-overwrote-half-a-granule.md).

**How it showed.** The second day's export of `orbit.0001` and `orbit.0002` failed.

**Cause.** The new name dropped the ending, and hashed only the window.

**Fix.** It hashes the name too.

**Test.** `test_a_part_of_a_granule_replaces_no_other_cells`.
