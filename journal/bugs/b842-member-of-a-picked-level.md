# B842: one level of an export lost its member

**Found by** an independent check.

**How it showed.** After `sel(plev=850)`, member 2 joined member 1. A join of two members' exports of the same days passed for the first. Dropping or adding an axis raised a `ValueError`.

**Cause.** Any scalar but time voided the note, and a join was told only by its times.

**Fix.** A picked level keeps the note, and becomes a scalar coordinate. An array with a level or member is refused if some steps have its file's values and others do not. An edit in place of only some steps is therefore refused too.

A join along space passed at first, and a later independent check took that up. It is now refused if the array is larger than its file's, has labels beyond that's, or has some whole rows or columns of other values.
A join of two halves still passes if its file is gone: `known/test_readers_doubts.py`.

**Test.** `test_its_member_holds_for_a_picked_level_and_not_for_anothers_steps`, in `python/test_exports_in_memory.py`, and `test_exports_of_two_members_that_were_joined_along_space_are_refused`, in `python/test_what_files_name.py`.
