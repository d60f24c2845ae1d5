# B265: a stage added up running totals

**How it showed.** Through a stage or a saved dataset, running totals summed to 300 mm where 24 fell.

**Found by** an independent check.

**Cause.** A stage marked every variable as a mean.

**Fix.** `EntryMarks` derives each entry's method, the length of sums and the restart of totals, for stages, saves and result files. Overlapping sums had the same fault.

**Test.** `test_totals_and_overlapping_sums_are_not_added_up_by_any_road`, in `answers/test_passing_on.py`.
