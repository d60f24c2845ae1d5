# B1441 and B1442: zones and dates were taken in the standard calendar

**Found by** an independent check of two fixes to the new Python client. No release had either.

**How it showed.** A slice of `360_day` data between two times with a zone had 32 cells for 16. A month between two `datetime.date`s [could still not be saved](b1424-month-between-two-dates.md) in a model's calendar.

**Cause.** The offset was taken off in the standard calendar. The test for steps at midnight was borrowed from a rule that holds only in that one.

**Fix.** `times.without_zone` is given the calendar, and the test for midnights stands alone.

**Test.** `test_dates_and_zones_are_in_a_models_calendar`.
