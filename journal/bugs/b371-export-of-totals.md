# B371: an export gave running totals false bounds

**How it showed.** A compressed copy of the export summed to 600 mm where 48 fell.

**Found by** an independent check.

**Cause.** Only the private attribute said that the values were totals, and a rewritten file is read without it.

**Fix.** Their `cell_methods` are `time: point (running total)`, so they do not claim their bounds. The reader asks about any variable that is marked so.

**Test.** `test_totals_and_overlapping_sums_are_not_added_up_by_any_road`, in `answers/test_passing_on.py`.
