# B104: more GRIB2 fields of one name replaced each other

**How it showed.** The temperature or cover of lake ice replaced that of sea ice. Soil layers of 0-10 and 10-200 cm replaced those of 0-10 and 10-40 cm. Both with exit 0.

**Found by** an independent tester of the clients. Reading showed more: a climatology or an increment had the name of the forecast, the layers 1-2 m and 0-1.2 m had one name, and namesakes of different units in one file were stacked as one variable.

**Cause.** 26 names occur more than once in WMO's table. A dimension of layers kept only where they begin.

**Fix.** We went through the 26. Parameters of inland water get `inland_` before their names, and "Reserved" is no name. The rest are one quantity under two numbers, or differ in their units,
which are now compared within a file too. Such generating processes are in the name. Layers have the attribute `second_levels`, which is compared as [other levels](b23-levels-mixed.md) are.

**Test.** `test_grib_fields_of_one_name_are_told_apart`, in `answers/test_odd_files.py`.

**Cost.** An older dataset of layers takes further files only with `--ignore-levels`. One whose variable has a new name must be created again.
