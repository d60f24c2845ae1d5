# B1261: a daily save erased the days before it

**Found by** an independent check.

**How it showed.** Five daily saves of `x.sel(time=slice(day, day)).weighted(w).mean(["lat", "lon"])` all succeeded, and left one number with no time.
As a partner, `cloud.isel(time=[4])` met all ten days.

**Cause.** The graph's arrays are compact, so an axis of length 1 looks like one on which nothing depends. The lowering pooled it, and the check of labels passed over dimensions of length 1.
The job was timeless, and a timeless save replaces everything.

**Fix.** `OneJob` tells the lowering the label of each dimension of length 1 (`singles`), and every job that visits only that label keeps it. The check now covers every dimension.
A time, `lat` or `lon` that no job can give, as after `expand_dims`, is refused.

A time that `sel` or `isel` has dropped is no dimension, so such a save stays timeless, as the manual says.

**Tests.** `test_a_save_of_one_day_keeps_the_others`, `test_a_file_has_each_dimension_of_length_one` and `test_a_partner_of_one_step_or_row_meets_only_that` in `testing/e2e/python/test_crossings.py`.
