# B1204: a loaded result pickled with its user's token

**Found by** an independent check.

**How it showed.** The pickle of `x.mean("time").load()` had the token as plain text.

**Cause.** The array kept its job, and so its connection.

**Fix.** An array pickles as its variables alone. If those are in memory, it comes back as xarray's own class.

**Tests.** `test_values_in_memory_pickle_without_the_token` in `test_one_answer.py`, under `testing/e2e/python`.
