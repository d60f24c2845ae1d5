# B1102: a dataset that was created before `upgrade finalize` lost its labels

**Found by** an independent check.

**How it showed.** Two ensembles of 30 members were created in format 8. Afterwards no member could be selected by name.

**Cause.** The catalog cut every later field from a new dataset, and a service refused three of them by hand.

**Fix.** The catalog refuses a dataset that would lose any marked field, unless that is `dispensable`, or is a list of labels that `meaning` gives back. The check is beside the cut, so first saves have it too. The three special cases are gone.

**Test.** `test_unfinished_upgrade.py`.
