# B358: A tab's next user reads the last user's job

**Found** by an independent check. The editor kept her text, with its variables and polygons.

**Cause.** Signing out cleared only the token.

**Fix.** Any change of the token clears all that the tab has stored. Signing out also clears the page's address, which may name a job or a dataset.

**Test.** `test_the_next_user_of_a_tab_finds_nothing_of_the_last`, in `testing/e2e/python/test_console.py`.
