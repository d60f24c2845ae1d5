# B417: later arrays forgot the chosen positions

**Found** by an independent check. A dataset was created with corrected positions, and its next granule was stored at the uncorrected ones.

**Cause.** The client neither stored `latitude`, `longitude` and `time` in the reading, nor read them from it.

**Fix.** It does both.

**Test.** `test_later_data_follows_the_chosen_positions`, in `testing/e2e/python/test_conventions.py`.
