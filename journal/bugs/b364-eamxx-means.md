# B364: EAMxx's means were a month late

**Found** by an independent check. January's mean counted in February, and a file of maxima replaced it.

**Cause.** The model states its method only in the global `averaging_type`, so its steps passed for instants.

**Fix.** `FileMethods` restates that attribute as `cell_methods`. A dataset that was made without it refuses the next means, with the remedy.

**Test.** `test_eamxx_s_means_count_in_their_month_and_its_maxima_stay_out`, in `testing/e2e/answers/test_descriptions.py`.
