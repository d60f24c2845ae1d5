# B1061: Three everyday spellings ended in inner errors

**Found by** an independent check.

**How it showed.** `reindex` and then `rolling(9, min_periods=1)` gave a KeyError, `to_netcdf` of a result a TypeError, and `interp` of `noleap` data to one date an AttributeError.

**Cause.** A window's join asked for the times of a stage that had them as levels. The attributes `resolution` and `gaps` are a dict and a list of pairs. `as_numbers` needed a dimension.

**Fix.** Such a window is left to another road. Those two attributes are dropped from computed results and from files. The third went with [B1048](b1048-distant-years-overflow.md).

**Test.** `python/test_lowering.py`, `test_filled_days_can_be_smoothed` and `test_a_result_can_be_written_by_xarray`.
