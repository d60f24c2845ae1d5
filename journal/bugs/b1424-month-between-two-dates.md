# B1424: a month between two `datetime.date`s could not be saved

**Found by** an independent check of the rule that a date is its midnight, which had caused it. No release had it.

**How it showed.** The range of daily data ended a millisecond into 31 January, and so inside a period.

**Cause.** The slice ended where pandas ends it, whether or not that left out a step.

**Fix.** If every step is at a midnight, the slice takes its last day whole. That has the same steps, and the job text of 0.4.0.

**Test.** `test_whole_days_between_two_dates_can_be_saved`.
