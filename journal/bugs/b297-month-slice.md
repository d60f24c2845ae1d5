# B297: a slice of months over the new year took the others

**How it showed.** `month=slice(12, 2)` took February to December.

**Found by** an independent check.

**Cause.** The ends were sorted.

**Fix.** It selects nothing, as in xarray, and is refused with the advice to give a list.

**Test.** `test_a_slice_of_nothing_or_of_two_meanings_is_refused`, in `python/test_labels.py`.
