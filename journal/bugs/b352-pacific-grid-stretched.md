# B352: A grid across the date line is stretched round the Earth

**Found** by an independent check. A grid from 160 E to 160 W covered South America and Africa.

**Cause.** Each column reached half way to the next, even across the part of the Earth that the grid lacks.

**Fix.** Columns are taken round the circle, and stop at such a gap. The map is centred on them, and painting and pointing use the same spans. Curvilinear cells are drawn with their extents too, and not as dots.

**Test.** `test_a_grid_across_the_date_line_is_drawn_only_there`, in `testing/e2e/python/test_console.py`.
