# S5: the remedy for two granules of one name lost the first

**How it showed.** Two files with one base name, from two folders, were refused with the advice to ingest them in turn. The second then replaced the first.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `UnitList` gave one remedy for every unit that came twice.

**Fix.** For granules it says that the base name identifies them, and to rename one. For steps it no longer advises replacing.

**Test.** `answers/test_doubts.py`: `test_two_granules_of_one_name_are_told_to_be_renamed`.

**Cost.** None.
