# B102: positions in unknown units were taken for degrees north and east

**How it showed.** A latitude or longitude with its standard name, or that an option named, was read as plain degrees whatever its units: `°W`, `degrees west of Greenwich`, `DDMM.MM`, `gon`, `degrees/60`.
So was one without units whose title said radians.

**Found by** reading [B61's check](b61-odd-calendars-and-positions.md), after three testers had each found spellings that it lacked.

**Cause.** The check listed the bad units.

**Fix.** `PositionUnits` lists the good ones: the words for degrees, for the array's own direction and for its usual range, in any order; or none. Others are refused until `--packing usual` vouches for them.
`--latitude` does not, since a user gives it only to say which array is meant. The old list remains for what no option lets in.

**Tests.** `PositionUnitsTest`, and `test_unknown_units_of_a_position_are_refused_until_the_user_vouches_for_them` in `answers/test_odd_files.py`.

**Cost.** Sound units in other words, such as `Grad Nord`, need that option, so they cannot be combined with `--packing SCALE,OFFSET`. A dataset that has it for another reason is checked only by the old list.
None of our real files is affected.
