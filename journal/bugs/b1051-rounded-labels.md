# B1051, B1140: a dataset did not align with its own file

**Found by** an independent check.

**How it showed.** A mask from the same file left 90 of 1,210 cells of a float32 grid, and 144 of 4,752 of a Gaussian one.

**Cause.** Labels were microdegrees in float64, and xarray's inner join kept those that were equal by chance.

**Fix.** A new dataset records its file's labels and their type. Labels that differ only by rounding are paired before xarray aligns them. See [the decision](../decisions/true-labels.md).

**Test.** `python/test_true_labels.py`.
