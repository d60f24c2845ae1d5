# B1260: a place, a row or stations were matched at 0 N 0 E

**Found by** an independent check.

**How it showed.** `rain.match_cell(model.sel(lat=50.2, lon=29.9, method="nearest"))` was the rain at 0 N 0 E.

**Cause.** The driver became a stage that had pooled `lat` and `lon`, whose one cell has the centre 0.

**Fix.** A match needs only its driver's positions, so `matched.py` joins on the stored grid and takes the array's own labels. For `tx` keys and partners by distance, a picked row or column stays a dimension of the stage.
Values that truly have no position, such as regions and zonal means, are refused.

**Tests.** `test_a_match_is_at_the_drivers_own_places`, `test_a_picked_row_is_grouped_where_it_lies` and `test_values_without_a_position_are_not_put_on_the_equator` in `test_crossings.py`, under `testing/e2e/python`.
