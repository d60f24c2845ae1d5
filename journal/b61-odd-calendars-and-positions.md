# B61: odd calendars, epochs and positions were misread

**How it showed.** All with exit 0. `Calendar = "noleap"` and CF's `month_lengths` were read as the standard calendar, and `days since 2019 07 02` as 1 January. Longitudes in `degW` or from Paris were taken for
degrees east of Greenwich, and nominal axes for the positions that a variable listed. A conic projection with a parallel of 0 was up to 25 degrees off.

**Found by** an independent tester of the clients.

**Cause.** Each attribute was passed over, or matched in one spelling. A clock could follow a date without a day. netCDF-Java takes a parallel of 0 for none.

**Fix.** A calendar's attribute is known in any case. The rest are refused, each with its remedy, and so is a time whose `units_metadata` says that it may count leap seconds.

**Tests.** `test_a_calendar_is_known_however_it_is_spelt` and `test_odd_times_and_positions_are_refused`, in `answers/test_odd_files.py`. The reference knows only the calendars.

**Cost.** Those files must be rewritten, but for nominal axes and leap seconds, which take options. A stale name in `coordinates` is still passed over unless the axes call themselves nominal, since such names are common.
