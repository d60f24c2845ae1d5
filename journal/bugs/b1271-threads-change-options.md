# B1271: Threads left xarray's options off, and warnings muted

**Found by** an independent check.

**How it showed.** After eight threads had each run an analysis, a plain `ffill` failed, and a filter ignored every warning.

**Cause.** `xr.set_options` and `warnings.catch_warnings` are of the whole process, and threads put them back out of order.

**Fix.** The client uses neither: it calls the reductions that avoid flox and numbagg by name. That was not enough, since xarray and pandas use `catch_warnings` in nearly every step. So the last of several threads to leave the client puts back the filters that the first found. A lock round every step was rejected, since a user's function may wait for another thread.

**Test.** `python/test_lowering.py`, `test_no_step_changes_the_options_of_the_process`.
