# B412: a second reduction counted cells outside a curvilinear selection

**How it showed.** `x.count("time").min()` was 0.

**Found by** an independent check.

**Cause.** A curvilinear stage has its whole grid, and the next job visited all of it.

**Fix.** A job that such a stage drives has the earlier selections in its `where`.

**Test.** `test_a_curvilinear_selection_holds_through_stages`, in `python/test_labels.py`.
