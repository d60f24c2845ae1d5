# B135: GRIB2 in a model's calendar was dated as Gregorian

**How it showed.** A message whose first section named the calendar of 360 days was read as Gregorian, with exit 0. So a lead time that passed the end of a month gave another date.

**Found by** an independent tester, by reading.

**Cause.** netCDF-Java does not read that section's templates.

**Fix.** `GribMessages` refuses the calendars of 360 and 365 days. NetCDF can carry both.

**Test.** `test_grib_in_a_model_s_calendar_is_refused`, in `answers/test_odd_files.py`.

**Not changed.** The forecast time is added even to a reference time that calls itself the verifying time. ecCodes does the same, so a file that its producer has checked with that means the sum.
