# B418: `coords` and `sel` disagreed about steps stamped at their end

**How it showed.** `coords` listed other steps than the job read, and no step could be selected by its own label.

**Found by** an independent check.

**Cause.** The client knew only the stamps, and jobs take such steps as earlier.

**Fix.** The nodes list the times that jobs take as well. `coords` goes by those, and a single datetime picks the step with that stamp. A slice keeps the job's rule, so one that starts at a stamp leaves out the period that ends there. Otherwise a total from 1 January would take in the last sum of December.

**Test.** `test_steps_stamped_at_their_end_are_listed_as_they_are_read`, in `python/test_labels.py`.
