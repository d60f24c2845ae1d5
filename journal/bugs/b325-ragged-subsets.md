# B325: a cut ragged file moved observations

**Found** by an independent check. 4 of 7 observations got another station's place.

**Cause.** Observations beyond the counts were taken for unwritten, whatever they held.

**Fix.** The file is refused if any array has a value there.

**Test.** `test_counts_that_leave_observations_over_are_refused`, in `testing/e2e/answers/test_libraries_meanings.py`.
