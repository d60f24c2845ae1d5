# B288: `store.query` dropped a `!` and a repeated key

**How it showed.** A file that the command refuses gave the count of the opposite cells.

**Found by** an independent check.

**Cause.** The client parsed the file with PyYAML, and sent what it had understood.

**Fix.** The client's parser is gone. A node parses the text, and gives it back as JSON. That costs `store.query(path)` a round trip, and needs a node of this release.

**Test.** `test_a_file_that_the_command_refuses_is_refused`, in `python/test_labels.py`.
