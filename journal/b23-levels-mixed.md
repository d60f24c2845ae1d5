# B23: files with other levels were mixed into one series

**How it showed.** With pressures in an auxiliary coordinate `plev(z)`, a file with other levels, or the same ones top down, was accepted. One `select` then read
1000 hPa on one day and 100 hPa on the next.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Only a dimension's own coordinate was kept in the schema, and without one the indices were compared.

**Fix.** `OtherLevels` keeps whatever else may give the levels among the variable's scalar coordinates, which every file must share: arrays along the dimension,
listed or not, unlisted scalars, and attributes. Levels that change within a file are refused. `dataset create --ignore-levels` turns this off.

**Test.** `answers/test_doubts.py`: `test_other_levels_are_refused_wherever_the_file_keeps_them`.

**Cost.** No format changes, but a dataset that was created earlier from such files lacks these coordinates, and so refuses further ones unless `ingest` is given `--ignore-levels`.

**An independent attempt** got through a level in an unlisted `lev(time)` or only in `long_name`; both now count. The refusal now names `--ignore-levels`. Pressures for each cell are not compared: they differ in every
file of model levels, and are stored as a variable.
