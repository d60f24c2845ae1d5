# B356: The last box is painted over the first

**Found** by an independent check. It showed with degrees that do not divide 360.

**Cause.** Boxes were drawn whole, though the antimeridian and the pole cut them short.

**Fix.** They are drawn as they are cut. A box that is smaller than a pixel gets one.

**Test.** `test_each_box_has_the_colour_of_its_value`, in `testing/e2e/python/test_console.py`.
