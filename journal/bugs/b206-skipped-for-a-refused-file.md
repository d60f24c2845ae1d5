# B206: a file was skipped for one that was then refused

An independent check found it. The dataset stayed empty, and the sound file was called stored.

**Cause.** Winners were chosen once, by headers.

**Fix.** `ArchiveSurvey.verdicts` is asked again until nothing is left to ingest.

**Test.** `test_load_outcomes.py`: `test_a_file_gets_back_the_steps_of_one_that_is_withdrawn_or_refused`.
