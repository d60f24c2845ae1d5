# B1040: End-stamped means met their neighbour's weight, mask or position

**Found by** an independent check.

**How it showed.** On means stamped at the end of their bounds, `idxmax` was a step early, `isel(time=[0, 5, 7]).mean()` pooled other steps, and a daily tendency was -292 for 0.5.

**Cause.** A local array along time becomes a formula of the job's time fields. It was fitted to the stamps, and the nodes evaluate those fields 1 ms earlier.

**Fix.** Tables, groups and joins by bounds are fitted to the times that this very job takes its steps to have (`lazy/clocks.py`). An instant beside a mean is read through a self-join. See [the decision](../decisions/one-clock.md). The check's script still expects `groupby("time.year")` by the stamps; its other nine cases pass, and that one now goes by the period.

**Test.** `python/test_end_stamped_means.py`, `test_each_step_meets_its_own_values`.
