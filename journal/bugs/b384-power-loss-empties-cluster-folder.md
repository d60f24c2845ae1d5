# B384: a loss of power emptied a new cluster's files

**Found by** an independent check.

**How it showed.** Power failed within 30 s of `cluster up`. Settings and certificates were empty, so acknowledged data was out of reach.

**Cause.** Replacing a file was written five times, and some of those did not sync.

**Fix.** `DurableFiles` writes, syncs and renames, and syncs the folder. Configurations, keys, certificates, tokens and permits go through it.

**Test.** `test_power_loss.py`.
