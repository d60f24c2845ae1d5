# B1150: the permit that `configure` left founded a second catalog

**Found by** an independent check. It had been among the manual's limits.

**How it showed.** `configure` could not look up the first node's host, and left the permit on its own machine. The node was later built again there while the others were frozen. Two ingests were both acknowledged as version 1, and the second catalog went on taking writes after the true leader had reached it.

**Cause.** An unknown name was taken for this machine's. And a node ignored every caller whose catalog had another origin.

**Fix.** No permit is granted in doubt, so such a federation needs `trixel found`. A leader that is called by the leader of another origin stops for good, as a restored one already did. Only this federation's keys can call, so one of the two is a second catalog.
It stops only if it lacks the caller as a member, or has the shorter log. Without that test a second catalog could stop the true one, by calling a first voter that had since been wiped and had rejoined the true one.

**Tests.** `BootstrapPermitTest`, and `RestoredDisksTest.aCatalogThatWasFoundedAgainStopsOnceTheTrueLeaderCalls`.
