# B1178: projected grids with bare axes, or a false origin in km, were refused

**Found by** an independent check.

**How it showed.** What rioxarray writes was refused in UTM and in EPSG:4326, as were a Lambert grid in km and a mapping with only an EPSG code.

**Cause.** The reader wanted units on the axes, and took every false origin beside km for ambiguous.

**Fix.** Bare axes have the WKT's units, unless they only count from 0 or 1. A mapping with no name may be defined by a code or a PROJ string. Without a WKT, a false origin is in the axes' km as CF says, unless it is 50,000 or more, which only metres can be.

**Test.** `test_a_grid_mapping_places_bare_axes` and `test_axes_that_only_count_are_no_positions`, in `python/test_what_files_name.py`.
