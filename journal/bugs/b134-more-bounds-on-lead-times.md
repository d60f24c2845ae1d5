# B134: running totals passed beside a valid time, and sound dekads were refused

**How it showed.** Sums over 0-6, 0-12 and 0-18 hours, with bounds on their lead times, were still taken if the file also had a valid time without bounds, or said `forecast_period: sum` of an axis with another name.
And [B107's fix](b107-bounds-on-lead-times.md) refused sums over January's 10, 10 and 11 days, which had been read rightly, and no option let them in.

**Found by** an independent tester of B107's fix.

**Cause.** The bounds were sought only on offsets that are added to the time. Each step was placed at the start of 1970, where none is the rest of a month.

**Fix.** A lead time that the variable names along its valid times counts too, as does a method over `forecast_period`. The bounds are placed about each step's own time.

**Test.** `test_bounds_of_lead_times_count_beside_a_valid_time_and_by_the_calendar`, in `answers/test_own_coordinates.py`. The reference does not read these bounds.

**Cost.** As B107's, for these files too. Files are compared by their commonest length, so one that holds only a last dekad is refused after the others, until its valid time has bounds.
