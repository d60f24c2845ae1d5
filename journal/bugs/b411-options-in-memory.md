# B411: options for data in memory were passed over

**Found** by an independent check. `stamps="end"`, `totals="running"` and a misspelt name in `totals` were taken, and changed nothing.

**Cause.** The client carried out only some forms of each option, and did not check for the others.

**Fix.** The other forms go to the command, as does data that joins a dataset whose reading changes cells. A dataset's `latitude`, `longitude` and `time` now hold for later arrays too.

**Test.** `test_totals_are_never_passed_over`, in `testing/e2e/python/test_conventions.py`. The case `stamps` there has the rest.
