# The console hid long tiles, and drew a table of cells as a line

**Found by** an independent check, in a browser.

**How it showed.** With a date chosen, daily data read 0 B everywhere. A result of `cells: each` was a line whose pointer kept six digits, so its times were up to 72 minutes off. A Zarr address was offered for it, and for failed jobs, where none works.

**Cause.** Empty base tiles were painted over the long ones. The view was chosen by the first axis with several values.

**Fix.** A trixel takes the greatest value of the tiles that cover it. Cells get a table with a column for each entry, and every digit. The address is offered once the layout is known, and withdrawn if the job fails.

**Still open.** One restricted dataset makes Tiles an error (B1400). The messages for a dead node or a catalog that is down, and some details of drawings, are as they were (B1401).

**Tests.** `test_empty_tiles_hide_no_long_one` and `test_cells_are_a_table_with_every_digit_and_no_address`.
