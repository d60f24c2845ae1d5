# B319: echo tops of another threshold replaced the stored ones

**Found** by an independent check. ODIM's tops for 45 dBZ replaced those for 20 dBZ.

**Cause.** The reader passed on `prodpar` for three kinds of product only.

**Fix.** Every image's `product` and `prodpar` are scalar coordinates, and its other attributes are in its description. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_echo_tops_of_another_threshold_join_no_series`, in `testing/e2e/answers/test_descriptions.py`.
