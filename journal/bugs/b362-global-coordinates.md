# B362: a selected scenario replaced another

**Found** by an independent check. Two files saved after `.sel(scenario=)` passed for one series.

**Cause.** xarray names such a coordinate in the global `coordinates`, which nothing read.

**Fix.** A scalar that is named there counts as listed. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_a_scalar_coordinate_may_be_listed_by_the_file`, in `testing/e2e/answers/test_descriptions.py`.
