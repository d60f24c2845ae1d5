# B1045: A period that a shift had emptied got the first period's values

**Found by** an independent check.

**How it showed.** `x.shift(time=-1).resample(time="MS").mean()` ended with a copy of the first month.

**Cause.** A group without visits had the label NaN. Gaps were worked out before the keys' labels were added, so position 0 was read for it.

**Fix.** Gaps are worked out from all labels. An empty period that the job has anyway gets its own label, and so needs no gap.

**Test.** `python/test_lowering.py`, `test_a_period_that_a_shift_has_emptied_is_empty`.
