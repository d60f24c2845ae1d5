# B1143: files, saves and submitted jobs passed over infinities

**Found by** an independent check.

**How it showed.** `np.log(rain).mean("time")` was -inf by `compute()`, and a plausible finite number by `download`, `submit` and `open`.

**Cause.** Only `compute()` asked the job to mark the groups to which an infinity mattered.

**Fix.** Every job from Python has the mark, and the result's blocks are checked where they are unpacked, so files and reattached jobs are too. A save first runs a job that gives only the marks.
That doubles the scan of a save with a division, logarithm or power. A signed Zarr address shows the mark itself, the largest float.

**Tests.** `test_no_road_passes_over_an_infinity` in `test_crossings.py`, under `testing/e2e/python`.
