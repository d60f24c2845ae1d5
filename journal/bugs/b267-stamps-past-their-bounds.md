# B267: steps that were stamped after their bounds moved

**How it showed.** Such means summed to 28 by `step`, and to 20 by day.

**Found by** an independent check.

**Cause.** The catalog kept only the span of a step's stamp and bounds. Three places rebuilt the bounds from it, and took these steps as stamped at their end.

**Fix.** From format 8 the catalog keeps bounds that do not follow from the span, and `UnitExtent.boundsOf` is the one place that gives them. The catalog cannot tell for earlier ingests, which must be repeated.

**Test.** `test_steps_outside_their_bounds_count_where_they_are_stamped`, in `answers/test_passing_on.py`.
