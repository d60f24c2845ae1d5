# B61: odd calendars, epochs and positions were misread

**How it showed.** All with exit 0. `Calendar = "noleap"` and CF's `month_lengths` were read as the standard calendar, and `days since 2019 07 02` as 1 January. Longitudes in `degW` or from Paris were taken for
degrees east of Greenwich, and nominal axes for the positions that a variable listed. A conic projection with a parallel of 0 was up to 25 degrees off.

**Found by** an independent tester of the clients.

**Cause.** Each attribute was passed over, or matched in one spelling. A clock could follow a date without a day. netCDF-Java takes a parallel of 0 for none.

**Fix.** A calendar's attribute is known in any case. The rest are refused, each with its remedy.

**Tests.** `test_a_calendar_is_known_however_it_is_spelt` and `test_odd_times_and_positions_are_refused`, in `answers/test_odd_files.py`. The reference refuses the same files.

**Cost.** Those files must be rewritten, but for nominal axes, which take options. A stale name in `coordinates` is still passed over unless the axes call themselves nominal, since such names are common.

**An independent tester** found sound files refused: a title with "from 90 degrees south", the units `0-360 degrees`, and a time with `units_metadata = "leap_seconds: utc"`. Producers write that on
ordinary seconds since 1970, to say that the dates are UTC. All are read again, as the last two tests of that file show.
Another found that this let "0 to 360 degrees west" and the units `1E-003 degrees` pass as plain degrees. They are refused again.
A third found fifteen more spellings of a factor, such as `degrees/100`. A factor is now known by its operator or its word, wherever it stands.
The check has since been [turned round](b102-unknown-units-of-positions.md).
