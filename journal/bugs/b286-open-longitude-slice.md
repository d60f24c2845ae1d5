# B286: an open slice of longitudes took other cells

**How it showed.** After `slice(120, 280)`, `slice(None, 240)` kept 260 and 280.

**Found by** an independent check.

**Cause.** An omitted end was the dataset's, whatever had been selected. The given end was compared with it in another numbering.

**Fix.** The omitted end is that of the selection so far, and the given one is first numbered as those longitudes are. A slice wholly outside is refused. So is an open slice of the globe that goes past 180: the file's numbering and the result's would give different cells.

**Test.** `test_a_formula_agrees_with_xarray`, in `python/test_labels.py`, and the random chains of `python/test_chains.py`. Also `test_a_slice_of_nothing_or_of_two_meanings_is_refused`, in `python/test_labels.py`.
