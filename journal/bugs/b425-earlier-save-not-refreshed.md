# B425: a dataset that 0.2.0 saved could not be refreshed

**How it showed.** After B265's fix, a save by `step` of sums or maxima was refused as steps of another kind.

**Found by** an independent check of the fixes.

**Cause.** The result had its new marks, and the ingest compared them with the dataset's.

**Fix.** A result that fits is stored under the dataset's own schema.

**Test.** `upgrades/test_rolling_upgrade.py`.
