# B144: a method over lead times hid running totals

**How it showed.** Sums over 0-6, 0-12 and 0-18 hours with `time: sum forecast_period: mean` were taken, and a job gave 216 where 108 fell. Before [B134's fix](b134-more-bounds-on-lead-times.md) they were refused.
As before, they also passed if the lead time with the bounds was unlisted, or the second of two, or was named in `leadtime: sum`.

**Found by** an independent tester of the fixes of B134 and B136.

**Cause.** That fix took any method over `forecast_period` for one over time, and the last method decides. The bounds were sought only on the first lead time that the variable names.

**Fix.** Of the methods over lead times, only a sum counts. The bounds are those of any lead time along the valid times that the variable names, or that no variable does.
`--packing usual` admits units such as `degrees (-180 W to 180)` again, which B136's fix had refused.

**A second tester** broke the first form of this fix in three ways, which the tests now have. It let a flattened file list `/PRODUCT/latitude`, and so gave one band another's positions: such a file needs `--latitude` and `--longitude` after all.
It admitted `degrees_west (-180 to 180)`, and missed a sum over lead times beside another method.

**What is left.** Bounds on a lead time that only other variables list are not taken for this one's, so its running totals pass as [those without bounds](b137-sums-without-bounds.md) do.

**Tests.** `test_a_method_over_lead_times_does_not_hide_running_totals`, `test_running_totals_are_known_by_any_lead_time_that_may_be_theirs` and `test_other_positions_do_not_stand_in_for_listed_ones_that_are_absent`,
in `answers/test_own_coordinates.py`; `PositionUnitsTest`.

**Cost.** A sum without bounds of its own is held to those of an unlisted lead time. If they are of unlike lengths, as when the first step is 0 to 0 hours, the file is refused until that step is dropped or the time has bounds.
