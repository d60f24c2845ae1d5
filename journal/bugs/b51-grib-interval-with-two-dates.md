# B51: a GRIB2 interval with two dates took one in silence

**How it showed.** `grib_set -s dataDate=` changes an accumulation's reference time, and not its stated end. Two days' files then had one time, and the second replaced the first.

**Found by** an independent tester of the clients.

**Cause.** Only the stated end was read.

**Fix.** A field with one time range is refused unless its end is its forecast time plus its length. That holds for the 35 real fields at hand.

**Test.** `test_a_grib_interval_with_two_dates_is_refused`, in `answers/test_meanings.py`.

**Cost.** A producer that states the two differently on purpose must have its files rewritten. No option lets them in.
