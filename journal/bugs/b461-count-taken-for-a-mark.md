# B461: `missing_values = 0` hid every zero

**How it showed.** After B365's fix, a count of gaps was read as a mark.

**Found by** an independent check of the fixes.

**Cause.** The name can mean either.

**Fix.** It is asked about.

**Test.** `test_a_mark_for_missing_cells_is_read_or_asked_about`, in `answers/test_libraries_meanings.py`.
