# B1264: days beyond the gauges were partners with no rain

**Found by** an independent check.

**How it showed.** Daily sums that end on 5 January gave 0 mm to the next five days, when matched `within="12h"`.

**Cause.** A stage has every period of its slice, and a curvilinear one its whole grid. Those groups were hidden by the driver's own time or place, which works only for a match at that time or place.

**Fix.** A partner within a reach is read from a stage that ends with its data. A curvilinear partner by distance is missing where no cell was selected.

**Tests.** `test_periods_beyond_a_partners_data_are_no_partners` and `test_cells_outside_a_curvilinear_partners_selection_have_no_sum` in `test_crossings.py`, under `testing/e2e/python`.
