# B1268: a matched season gained nine months

**Found by** an independent check.

**How it showed.** A summer's monthly means had 3 months, and their match 12.

**Cause.** The members that occur were sought only in the driver's stages.

**Fix.** They are sought in the stage of every variable along the cycle.

**Tests.** `test_a_matched_cycle_has_only_the_members_that_occur` in `test_crossings.py`, under `testing/e2e/python`.
