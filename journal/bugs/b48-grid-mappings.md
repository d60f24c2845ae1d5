# B48: a grid mapping's scale was ignored, and a sinusoidal one dropped cells

**How it showed.** Mercator and Lambert grids with a scale factor of 0.997 had their cells 3 to 8 km off. A sinusoidal grid centred on 180° lost half of its cells.

**Found by** an independent tester of the clients.

**Cause.** The scale was read only for stereographic mappings. netCDF-Java puts the edge of a sinusoidal map at 180°, wherever its middle is.

**Fix.** Any other mapping with a scale other than 1 is refused, with the usual remedy: arrays of latitude and longitude. A sinusoidal map is computed around meridian 0, and turned afterwards.

**Tests.** `test_a_grid_mapping_gives_the_positions_that_proj_does`, and the case `scaled` beside it in `answers/test_meanings.py`.

**Cost.** Such scaled grids need their positions added.
