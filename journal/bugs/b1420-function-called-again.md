# B1420: a user's function was called again, with later values

**Found by** an independent check of [the one evaluator](../decisions/one-evaluator.md), before it was released.

**How it showed.** Three counts by `agg(n=lambda v: (v > limit).sum())`, made in a loop, all had the last limit in a file, or after an ingest.

**Cause.** A recipe kept the function, and called it again to translate or rebuild the value.

**Fix.** A recipe keeps no function. `agg` is translated when it is written, and after an ingest inside its selection such a value is refused with the remedy. Copying the closure would have missed helpers and changed objects.

**Test.** `test_a_function_is_not_called_again_later` in `testing/e2e/python/test_crossings.py`.
