# B1328: an ODIM map's `undetect` was missing though it unpacks to 0

**Found by** an independent check.

**How it showed.** A composite of PROB or URATE had 16 values of 64, and the mean 0.5 for 0.125.

**Cause.** Maps gave 0 only to RATE, ACRR and VIL, and lacked the rule that volumes have.

**Fix.** `undetect` is 0 wherever it unpacks to 0, and in URATE. Such maps are kept out of earlier datasets (rules 4).

**Test.** `test_a_map_s_undetect_is_zero_if_it_unpacks_so_or_is_of_rain`, in `answers/test_stored_numbers.py`.
