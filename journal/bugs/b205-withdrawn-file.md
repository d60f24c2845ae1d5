# B205: `--incremental` kept the steps of a withdrawn file

An independent check found it. After `a b --keep-last`, loading `a` alone skipped it, and `b`'s values stayed.

**Cause.** A file counted as stored if anything held the units that it had once left to others.

**Fix.** The record gives the units that the dataset has from a file. It is skipped only if those include all that it gives now.

**Test.** `test_load_outcomes.py`: `test_a_file_gets_back_the_steps_of_one_that_is_withdrawn_or_refused`.
