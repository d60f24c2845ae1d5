# B1265: the two operands of one `-` were of two versions

**Found by** an independent check.

**How it showed.** Under ingests, `boxes - boxes.mean("time")` was 1 or 2 off, where every version gives 0.

**Cause.** Operands without a shape were computed one by one, and only those on stored cells were pinned.

**Fix.** Each step and each run is within `one_version`.

**Tests.** `test_operands_without_a_shape_are_of_one_version` in `test_crossings.py`, under `testing/e2e/python`.
