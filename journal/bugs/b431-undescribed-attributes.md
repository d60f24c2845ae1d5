# B431: Four kinds of attribute were in no description

**Found** by an independent check. One series replaced another that differed only in a nested attribute of Zarr, an attribute of a scalar or of a level axis, or the titles of a mosaic's tiles.

**Cause.** The first three were not gathered, and a mosaic kept only what all its tiles said.

**Fix.** They are gathered, and a mosaic keeps every value that any tile gives. So adding a tile with a title of its own now needs `--replace`.

**Test.** `test_any_difference_needs_the_option`, `test_zarr_s_nested_attributes_count_in_any_order` and `test_a_mosaic_keeps_what_its_tiles_differ_in`.
