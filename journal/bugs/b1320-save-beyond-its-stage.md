# B1320: a save wiped the periods that its driving stage left out

**Found by** an independent check.

**How it showed.** January to May were saved through a stage. A refresh for January to June, whose stage had only June, succeeded and left five empty months.

**Cause.** `SavedJob` tested only the period that a stage's range cut, and not those wholly outside it.

**Fix.** Every driving stage must cover the whole saved range, wherever its dataset has cells, as the manual already said. Replacing only what the stage covers was the other choice, but the job's own answer for those months is "missing", and a saved dataset must read as its job does.
A joined stage is not held to the range: a normal or a lag rightly covers other times.

**Test.** `test_a_stage_that_leaves_out_saved_periods_is_refused`.
