# B49: missing values that were listed in text counted as values

**How it showed.** With `missing_value = "-9999, -8888"`, `"1.0D+20"` or `valid_range = "0 100"`, a mean of 5 came out as -2,496.

**Found by** an independent tester of the clients.

**Cause.** Text that was not one number in Java's notation was passed over.

**Fix.** In the marks for missing values and in valid ranges, such lists are taken apart (`ArrayAttributes.withListSplit`). Any other text with a digit is refused. So is a comma between two digits, which may be a decimal one.

**Tests.** Four cases of `test_values_are_those_that_the_producer_meant`, and `test_a_mark_for_missing_values_that_is_not_understood_is_refused`, in `answers/test_meanings.py`.

**Cost.** A variable with prose in such an attribute is refused until that is rewritten.

**An independent tester** found that this refused `valid_range = "-90,90"`, and a date as a bound, which had done no harm. The first is now read, and the second passed over.
