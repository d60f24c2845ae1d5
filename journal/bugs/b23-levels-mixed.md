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

**A level that nothing marks** cannot be told from a tally in one file, but it can be seen to differ between two. `UnexplainedScalars` keeps the sample's bare, round numbers, and a timeless sample's possible dates,
among the scalar coordinates, under names that begin with "unexplained". `SchemaCheck` refuses a file with another value in the same place. [The rules](../../docs/reference/files.md#constants) serve B20 to B22 too.
The tests are `test_a_bare_number_that_differs_from_the_first_file_s_is_refused` and `test_tallies_and_what_only_one_file_has_are_not_compared`.

A first version refused a sound series for its `sun_distance`, so a name of several words now counts as a description.
It costs `--ignore-levels` for a series with a bare tally of a short, unknown name. No format changes, but a node of an earlier build demands that these be equal like any others. Datasets that were created earlier have none, and refuse nothing new.
Of 188 real and test files, 71 were read without options before, and the same 71 are now, with the same variables.

**An independent tester** found sound series refused for their `edition`, `stdev` or `frame`, masks for "2000 m" in a history, and counts for their `spectral_range`. Those and their like are harmless now.

**What is left cannot be fixed by a reader.** Files with the global `niveau` = 1000 and 100 equal a sound series with `lauf` = 1000 and 100, a run's number. Likewise `niveau(time)` equals any index in time, and a scalar
described as "niveau de pression" equals one described as "nombre de stations". Comparing those too would refuse the ordinary series whose bookkeeping changes from file to file. Nor is there anything to compare with if the
sample lacks the number. A stored reading closed it later.
