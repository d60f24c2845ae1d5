# B105: the outer rows of a fine Gaussian grid were misplaced

**How it showed.** In GRIB2 on the Gaussian grid N1280, `max(lat)` was 89.946371, where ecCodes and the file's own corner have 89.946188. That is 20 m. N320 was 2 microdegrees off.

**Found by** an independent tester of the clients.

**Cause.** netCDF-Java's Gaussian latitudes are not precise enough near the poles.

**Fix.** `GribGrid` finds the roots of the Legendre polynomial itself, to the precision of float64.

**Test.** `test_a_fine_gaussian_grid_has_its_latitudes_to_the_microdegree`, in `answers/test_odd_files.py`. The reference now reads Gaussian grids, with ecCodes.

**Cost.** An older dataset whose rows were misplaced refuses further files as another grid, and must be created again.
