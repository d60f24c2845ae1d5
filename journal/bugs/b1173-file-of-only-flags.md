# B1173: a file of only flags was stored as measurements

**Found by** an independent check.

**How it showed.** A clear day and a cloudy one gave a snow cover of 137.5 percent for 25.

**Cause.** Both readers doubted flags only beside a measurement in the same file or slab, so as to spare classes that happen to have units.

**Fix.** Any flag of a quantity is a doubt. Only flags that count up from 0 or 1, as classes do, still need a measurement beside them.

**Test.** `test_data_that_has_only_flags_is_asked_about`, in `python/test_what_files_name.py`.
