# B458: a ragged file with spare room was refused

**How it showed.** After B325's fix, a byte flag was said to have values beyond the counts.

**Found by** an independent check of the fixes.

**Cause.** A byte's default fill is not read as missing.

**Fix.** Arrays of bytes are no evidence.

**Test.** `test_unwritten_bytes_are_no_observations`, in `answers/test_libraries_meanings.py`.
