# B326: only one quantity of a ragged file could be read

**Found** by an independent check. The other was refused for having no latitude.

**Cause.** The casts' positions were unfolded along the first count, whichever variable was wanted.

**Fix.** They go to the count of the wanted variables. The others are left out, with the reason.

**Test.** `test_each_quantity_may_have_counts_of_its_own`, in `testing/e2e/answers/test_libraries_meanings.py`.
