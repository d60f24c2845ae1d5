# B22: of two times, the wrong one was taken

**How it showed.** A swath's lines went to its reference time, a forecast to its start, and an instant to the middle of an interval. A `noleap` forecast landed on 29 February.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `CoordinateFinder` ranked the candidates and took the first, and doubt was raised only by a few names. A lead time was added after the start had been
moved to the standard calendar.

**Fix.** Once a time is chosen, `RivalTimes` looks at every other array along the variables, by its units and dimensions, and compares the times that it would give.
If they differ, the file is refused with the `--time` for each reading. Offsets are added in the file's own calendar.

**Test.** `answers/test_doubts.py`: `test_a_second_time_is_refused_and_the_remedy_gives_the_one_that_is_meant` and `test_a_lead_time_passes_in_the_file_s_own_calendar`.

**Cost.** Lead times along a dimension of their own now need `--time`. A possible rival is read once when the file is opened.

**An independent attempt** got through a date of observation far from the time, a listed time named `processed`, a lead without units or in an attribute, and a `time_zone` of the time or the file. These are now refused
(`test_a_date_a_lead_or_a_zone_beside_the_time_is_refused`), and a listed `days_in_month` no longer is. A lead beside a time with the `standard_name` `time` stays accepted, since that is how CF writes a forecast.
A second attempt found that sound files were refused for a `zone` that is a UTM zone or a region. A bare `zone` now counts only on the time itself. A `time_zone` beside units that state their own offset still needs `--time`.

**A lead that nothing marks.** One without units that is not listed is now refused if its name is plainly a lead's (`unlisted` in that test). Under any other name it is [an unexplained scalar](b23-levels-mixed.md):
the 72-hour forecast no longer replaces the 48-hour one of the same start, and is refused.

**What is left cannot be fixed by a reader.** Files that all have `echeance = 48`, a lead, beside a time that does not say what it is, equal sound files that all have `stations = 48`, in every byte but the name.
A rule that refuses the first refuses every file with a bare whole number. A stored reading closed it later.
