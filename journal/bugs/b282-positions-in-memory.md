# B282: positions in memory were taken for plain degrees

**Found** by an independent check. Radians and rotated axes were stored as degrees, and a longitude of -999 landed at 81 E.

**Cause.** The Python client finds positions by itself, and knows few of the reader's rules.

**Fix.** `ingest/conventions.py` notices data that needs more, and the command then reads it from a temporary file. [The decision](../decisions/arrays-in-memory.md) says what is left: without the command, plain data is not asked the reader's questions.

**Test.** `test_memory_and_files_give_the_same_cells`, in `testing/e2e/python/test_conventions.py`. What is left is `test_memory_is_asked_without_the_command_too`, which is expected to fail.
