# B59: a variable of the same name in another group was stored in its place

**How it showed.** A dataset of `--variables retrieved/temp` stored `apriori/temp` from a file that lacked the first, or in which it could not be used. A sound file with both was refused.

**Found by** an independent tester of the clients.

**Cause.** The schema keeps only the last part of a path, and an ingest took whichever variable of that name was usable.

**Fix.** `dataset create` keeps the paths among the reader's options. A bare name is refused if two variables of that name lie along the same coordinates, even if one cannot be used.

**Test.** `test_a_namesake_in_another_group_is_not_taken_for_the_variable`, in `answers/test_odd_files.py`.

**Cost.** A dataset that was created with a path refuses files that keep the variable in another group.

**An independent tester** showed that a dataset that was created with a bare name, or without `--variables`, still stored a lone `apriori/temp`. The sample's group is now kept as an
[unexplained scalar](../docs/datasets.md#unexplained-scalars), and the same test shows it. A product that renames its group needs `--ignore-levels`.

**Still open.** The root is not compared with a group, nor is a group that is named for a time or an orbit, or with four digits (`known/test_unmarked_packings.py`). For the root, a fix is left to try: keep it as a group like any other.
That would change every schema, and refuse series that mix a product's files with flattened subsets of them.
