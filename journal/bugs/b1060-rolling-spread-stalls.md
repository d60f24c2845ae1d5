# B1060: A running standard deviation with `min_periods` stalled the client

**Found by** an independent check.

**How it showed.** A window of 61 steps on 1,440 cells had no job after 120 s.

**Cause.** As a formula, each term repeated the mean and the count, and each of those every lag. Parts that were too large became stages one by one: 17 of them for a window of 15.

**Fix.** A spread along one axis that skips gaps is a reduction of windows beyond 8 steps. Elsewhere a large part that a formula repeats becomes one stage. On 840,000 cells a window of 31 took 12 to 16 s with that stage alone, and 1.1 s as a reduction; one of 61 takes 2.7 s. Sums of squares by joins were not tried, since they lose a dry spell's exact 0.

**Test.** `python/test_lowering.py`, `test_a_running_spread_with_gaps_is_quick_to_plan`.
