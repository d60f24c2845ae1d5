# B1267: A refresh kept days that had been deleted

**Found by** an independent check.

**How it showed.** After a month's first and last days were deleted from the source, saving the month again left their old values.

**Cause.** An everyday job ran from its first stored step to its last. The slice that the user gave was lost.

**Fix.** A view remembers the ends of its slices. A job that is saved or downloaded has those ends, wherever they hold just the steps that it would visit anyway, so they can change no value. Omitted ends stay omitted.

**Test.** `python/test_lowering.py`, `test_a_refresh_takes_out_the_days_that_were_deleted`.
