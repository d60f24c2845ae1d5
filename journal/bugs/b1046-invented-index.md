# B1046: a dimension without a coordinate paired each level with itself

**Found by** an independent check.

**How it showed.** `z[:, 1:] - z[:, :-1]` of WRF's levels was 0, and lacked a layer.

**Cause.** The catalog numbers such a dimension from 0, and the client made an index of that.

**Fix.** A new dataset records whether the file had a coordinate, and without one there is no index. For an earlier dataset that cannot be known, so two different selections of equal length are refused. See [the decision](../decisions/true-labels.md).

**Test.** `test_a_dimension_without_a_coordinate_pairs_by_position` and the next, in `python/test_true_labels.py`.
