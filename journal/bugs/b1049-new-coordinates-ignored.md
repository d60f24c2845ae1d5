# B1049: `assign_coords` without an index was ignored

**Found by** an independent check.

**How it showed.** On a curvilinear grid with wrapped longitudes, `x.where(x.lon < 0).mean()` was NaN.

**Cause.** The array kept its job after any step that left its values and indexes alone, and the job had the stored `lon`.

**Fix.** Only the graph is computed. A translation passes over only a short list of steps that change attributes.

**Tests.** `test_a_formula_is_xarrays_in_memory_and_in_a_file` in `test_one_answer.py`, under `testing/e2e/python`.
