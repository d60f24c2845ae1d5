# B1270: A match without partners gave no warning after an everyday step

**Found by** an independent check.

**How it showed.** With `within` forgotten, `float(clear.mean())` kept every cloudy cell in silence.

**Cause.** The graph's jobs muted all warnings, since a shift has no partner at one end.

**Fix.** A job that has a join of the user's own passes them on. The nodes still count no unmatched cells within a stage, so a match that only a stage reads gives none, as in a written job.

**Test.** `python/test_lowering.py`, `test_only_a_users_own_match_warns_of_absent_partners`.
