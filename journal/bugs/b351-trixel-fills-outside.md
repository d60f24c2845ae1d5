# B351: A polar trixel's colour covers a quarter of the Earth

**Found** by an independent check. Every global map by trixel, and the tile map, showed it.

**Cause.** D3 was given a ring with corners on the pole and on 180 degrees, and filled its outside.

**Fix.** Rings are made and filled in the plane of the map, where they have only one inside. D3's clipping on the sphere is left to coastlines.

**Test.** `test_each_trixel_has_the_colour_of_its_value`, in `testing/e2e/python/test_console.py`.
