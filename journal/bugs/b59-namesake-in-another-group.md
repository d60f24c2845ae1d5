# B59: a variable of the same name in another group was stored in its place

**How it showed.** A dataset of `--variables retrieved/temp` stored `apriori/temp` from a file that lacked the first, or in which it could not be used. A sound file with both was refused.

**Found by** an independent tester of the clients.

**Cause.** The schema keeps only the last part of a path, and an ingest took whichever variable of that name was usable.

**Fix.** `dataset create` keeps the paths among the reader's options. A bare name is refused if two variables of that name lie along the same coordinates, even if one cannot be used.

**Test.** `test_a_namesake_in_another_group_is_not_taken_for_the_variable`, in `answers/test_odd_files.py`.

**Cost.** A dataset that was created with a path refuses files that keep the variable in another group.

**An independent tester** showed that a dataset that was created with a bare name, or without `--variables`, still stored a lone `apriori/temp`. The sample's group is now kept as an
[unexplained scalar](../../docs/reference/files.md#constants), and the same test shows it. A product that renames its group needs `--ignore-levels`.

**The rest.** The root was not compared with a group. Nor was a group whose name had four digits or spoke of time (`band_0550` and `band_0670`, `day` and `night`), nor any if `--latitude` was given,
though groups may share their latitudes. Now every group is compared. A file names its group even if that is the root, and names none under `--ignore-levels`. A dataset that names none
had it in the root, so the schemas of files without groups are as before. `test_the_root_and_groups_of_any_name_are_compared` shows all five cases.

**Its cost.** A series needs `--ignore-levels` if its groups are named for each file's time or orbit, or if it mixes a product's files with flattened subsets. So do further files for an older
dataset whose group was not kept, since that now counts as the root. That includes every one that was created with `--latitude`, such as GPM's.
If the dataset also has other levels, such as an attribute `channel`, `ingest --ignore-levels` is refused for lacking those, and the dataset must be created again.
