# B1179: Trixel refused its own results

**Found by** an independent check.

**How it showed.** A computed array was refused for its attribute `snapshot`, and a result by `degrees: 7` for its last bounds.

**Cause.** That attribute was known only as a global one. A box that the antimeridian or the pole cuts off keeps its nominal centre, which may lie beyond it.

**Fix.** The attribute is on the list of harmless ones. `ClippedBoxes` puts such a cell in the middle of its bounds. Changing the labels of results would have broken programs, and stretching the bounds would have taken area from the first column.

**Test.** `test_a_computed_array_and_a_result_with_clipped_boxes_are_stored`, in `python/test_what_files_name.py`.
