# A saved surface variable gained the others' levels

**Found by** the random chains, after an independent check had named it as a lead.

**How it showed.** `ds.mean("time").save(name).pr.sum()` was three times too large, if another variable had three levels.

**Cause.** All entries of a job share its dimensions. A result in memory drops the repeats again, and a saved one did not know which they were.

**Fix.** The save notes them in a comment of its job, and the client reads only the first. Jobs that are written by hand still see the repeats. So do datasets that were saved earlier, until they are refreshed.

**Test.** `test_a_saved_variable_has_only_its_own_dimensions`, in `python/test_true_labels.py`.
