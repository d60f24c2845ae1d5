# B1324: an export overwrote that of another dataset of the same name

**Found by** an independent check.

**How it showed.** A dataset was exported and purged. The export of a new one of that name replaced its files.

**Cause.** The folder looked only for the dataset's name in a file's note.

**Fix.** It also compares the generation, and a fingerprint of the federation that notes now have. A file of an earlier release has no fingerprint, so only its generation guards it. A copy that its user has edited, and that keeps the note, is still overwritten.

**Test.** `test_an_export_leaves_that_of_another_dataset_of_its_name`.
