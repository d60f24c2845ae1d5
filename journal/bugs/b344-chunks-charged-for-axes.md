# B344: one reader of a large map always got 503

**How it showed.** xarray's requests for the chunks of a curvilinear result of HRRR's size refused each other on an idle node.

**Found by** an independent check.

**Cause.** Each was charged memory for all the axes, though it fetched no layout.

**Fix.** Only a fetch of the layout is charged for it.

**Test.** `python/test_large_grid_over_http.py`.
