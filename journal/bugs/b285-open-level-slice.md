# B285: an open slice of descending levels took the other side

**How it showed.** `plev=slice(500, None)` took 1000 to 500.

**Found by** an independent check.

**Cause.** The ends were sorted, with an infinity for an omitted one.

**Fix.** The slice is taken by pandas' index, as xarray's is. One that selects nothing is refused.

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`.
