# B1041: Members named by text were mixed up

**Found by** an independent check.

**How it showed.** With members "0" to "10" in the order of their text, nine of eleven got another's values. Other names, and leads, ended in inner errors.

**Cause.** `at_places` sought the levels' numbers in a result whose coordinate had their text or durations.

**Fix.** A result has its levels in the order of the job's loop, so they are found by their place. The coordinate is not read.

**Test.** `python/test_lowering.py`, `test_members_keep_their_own_values`.
