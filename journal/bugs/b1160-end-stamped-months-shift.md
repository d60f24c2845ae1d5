# B1160: One expression counted end-stamped means in two months

**Found by** an independent check.

**How it showed.** An anomaly of three equal years reached 110, where either rule gives 0.

**Cause.** A job's own spellings went by the period, and whatever followed any other step went by the stamp.

**Fix.** The period wins in `sel`, `groupby`, `resample`, `dt` and comparisons, after any step. xarray's own class, which `xr.where` gives, is refused where it would slice or group by the stamps. See [the decision](../decisions/one-clock.md).

**Test.** `python/test_end_stamped_means.py`, `test_the_period_wins`.
