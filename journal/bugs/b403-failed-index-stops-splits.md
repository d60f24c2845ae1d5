# B403: a node whose index could not be loaded stopped splits

**Found by** an independent check.

**How it showed.** With errors under `pieces/index` alone, the node stayed up, and a split waited for it without end.

**Cause.** The watchdog counted only the errors of its own file.

**Fix.** After a failed reload, each probe tries it again and counts its error. Five in a row take the node out, until a reload works. A split's wait for a node that is up still has no bound.

**Test.** `DiskWatchdogTest.aStoreThatKeepsFailingIsAFaultThoughTheProbeWorks`.
