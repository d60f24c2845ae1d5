# B395: a gateway without a route to its site was believed

**How it showed.** Half of all ingests failed, and `status` called six sound nodes down.

**Found by** an independent check.

**Cause.** A head at another site was believed even if it reached nobody.

**Fix.** No head that reaches none of three or more nodes is believed, and the next is asked. If a site really has one node left, its survey now takes as long as that of a dead site.

**Test.** `faults/test_lost_gateway.py`.
