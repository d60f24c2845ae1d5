# B375: a Python save gave up when its site was cut off

**How it showed.** It raised `Unavailable` without asking another node.

**Found by** an independent check.

**Cause.** Storing reports no fraction, so its time used up the timeout. The client looked for a cut-off node only when a job waited for cells.

**Fix.** A save looks for that every three seconds. The first node that fails while at work does not use up the time of the next.

**Test.** The two tests of saves in `python/test_failover.py`.
