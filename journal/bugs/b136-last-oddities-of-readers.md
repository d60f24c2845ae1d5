# B136: positions of an odd name, absent or in `°W`, and unwritten text, were misread

**How it showed.** All with exit 0.

1. A variable that listed no positions got the file's declared ones, though `lat_fov` and `lon_fov` in `degrees` lay along it. So did one that listed positions which the file lacked.
2. `--packing usual` admitted `°W`, `degrees west of Greenwich` and `°S`, and the cells were mirrored.
3. HDF5 text that was never written was read as empty, whatever its fill value, so that two members passed for one.

**Found by** an independent tester of the fixes of [B102](b102-unknown-units-of-positions.md), [B103](b103-text-of-named-types.md) and [B133](b133-more-coordinates-of-others.md).

**Cause.** An unlisted position was a rival only under the very name, and listed names that meant no array were dropped. West and south were known in a few spellings only. Text was filled with zeros.

**Fix.** Both kinds of position are refused until an option chooses. Units that mention west or south are refused whatever the options, unless they also mention east, north or a sign:
`degrees (west is negative)` is for the user to vouch for, as before. Text gets the header's fill value, as numbers do.

**Tests.** `test_unlisted_positions_of_an_odd_name_are_rivals_if_they_are_in_degrees` and `test_other_positions_do_not_stand_in_for_listed_ones_that_are_absent`, in `answers/test_own_coordinates.py`;
`test_text_that_was_never_written_is_its_fill_value`, in `answers/test_hdf5_attributes.py`; and `PositionUnitsTest`, which had expected the option to admit `°W`.

**Cost.** A sound variable that lists no positions needs `--latitude` and `--longitude` beside an array such as `lat_error` in degrees. A dataset that was created earlier from such a file, or with unwritten text
that has a fill value, may have to be created again. None of our real files is affected.

**What is left.** Positions that are unlisted or absent under a name such as `phi` are not noticed. No rule can help: in a sound file, `phi` in `degrees` is a viewing angle, and an absent name was a level.
A stored reading closed it later. A grid's own axes also still serve a variable that lists absent positions, unless they are titled nominal: the variable names them by its dimensions,
and every subset of a sound grid that dropped its redundant arrays of positions looks the same.
