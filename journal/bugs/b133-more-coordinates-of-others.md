# B133: a variable still got another's valid time, offsets or positions

**How it showed.** All with exit 0. A variable that listed its forecast's start and lead time got the valid time that only its neighbour listed. One that listed `step` or `time_offset_b` got an unlisted
`forecast_period` or `time_offset`. One with `lat` in `decimal degrees`, or that listed `cell_lat` in `degrees`, got a pierce point's positions.
And since [B106's fix](b106-coordinates-of-another-variable.md), a nearer `lat` that was no position hid the root's, so that a third group's was chosen.

**Found by** an independent tester of B106's fix.

**Cause.** A standard name or a known name still counted for more than being listed. A position was a rival only in plain `degrees`, and under the very name.

**Fix.** Each is refused until an option chooses. No choice was changed.

**Tests.** In `answers/test_own_coordinates.py`: `test_a_valid_time_or_lead_time_that_is_not_the_variable_s_own_is_refused`, `test_offsets_of_a_known_name_do_not_beat_listed_ones` and `test_positions_in_other_words_are_rivals_too`.

**Cost.** Such files need `--time`, or `--latitude` and `--longitude`, even where the guess was right. None of our real files is affected.

**Not changed.** If nothing lists a variable's own positions, and they have neither CF's units nor the plain names, the file's declared ones serve. So they do if it lists positions that the file lacks.
[B136](b136-last-oddities-of-readers.md) later narrowed both.
