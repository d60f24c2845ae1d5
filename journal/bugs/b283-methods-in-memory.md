# B283: means in memory were a month late

**Found** by an independent check. With `time:mean` or `Time: mean`, March had February's value.

**Cause.** The client's pattern for `cell_methods` was narrower than the reader's.

**Fix.** It takes any case and spacing. Steps that are stamped at their end, and state their method in any other way, go to the command. [The decision](../decisions/arrays-in-memory.md) has the reasons.

**Test.** `test_memory_and_files_give_the_same_cells`, in `testing/e2e/python/test_conventions.py`.
