# B416: a CORDEX scenario or a CMIP5 member in memory replaced another

**Found** by an independent check. The runs differed in `driving_experiment_id`, `realization` or the like, and their files were refused.

**Cause.** The client knew only `experiment_id` and `variant_label`.

**Fix.** It names members and experiments by the reader's attributes. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_another_run_replaces_nothing`, in `testing/e2e/python/test_conventions.py`.
