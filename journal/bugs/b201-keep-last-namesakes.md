# B201: `--keep-last` discarded granules that shared only a name

An independent check found it. Three orbits of one base name gave 4 of 12 cells, with exit 0, and two were called stored already.

**Cause.** Winners were picked by a unit's key, so no node's guard saw the losers.

**Fix.** A later file wins only where it could replace the earlier one in the dataset: by times, experiment and description. Files that win nothing are named as `superseded`. See [the decision](../decisions/one-verdict-for-each-file.md).

**Test.** `test_load_outcomes.py`: `test_a_later_file_wins_only_where_it_could_replace_the_earlier_one`, and the model.
