# B1262: a matched map's `lat` ran against its values

**Found by** an independent check.

**How it showed.** On falling latitudes, `cloud.match_cell(rain).mean("time").lat.values` rose, and the values fell.

**Cause.** `lat` was the partner's own, in a job's order, even after a reduction.

**Fix.** The graph tells whether the values are an unreduced match. Only then is `lat` the partner's, and it is read through the same view, so it also holds after `isel`.

**Tests.** `test_a_reduced_match_has_its_own_labels` in `test_crossings.py`, under `testing/e2e/python`.
