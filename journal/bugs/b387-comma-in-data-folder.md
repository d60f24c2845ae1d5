# B387: a comma in `dir` stopped a new node

**Found by** an independent check.

**How it showed.** The empty node said that its catalog was corrupt.

**Cause.** Ratis keeps its folders as one text, and splits that at commas.

**Fix.** `StorageGuard.propertiesFor` hands Ratis the folder itself.

**Test.** `test_failed_calls.py` runs in a folder with a comma.
