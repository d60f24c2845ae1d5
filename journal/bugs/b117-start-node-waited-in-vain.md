# B117: `cluster start-node` waited 90 s for a node that could not catch up

**How it showed.** At a wiped site that was cut off, it took 117 s to say that the node answers but does not serve.

**Found by** [the promise check](../measurements/promise-checks.md), in `wiped-founders`.

**Cause.** After 20 s for an election, it gives the node 90 s to catch up if the catalog is available. It asked any node about that, and the command itself reaches all sites.

**Fix.** It asks only the nodes of sites that the node's own is not cut off from (`StartupMonitor`). The 20 s stay.

An independent tester found that it still took 117 s if the node's site was cut off from the leader's alone: the third site has the catalog, but that does not let the node catch up.
So it does not wait either if `status` names a leader at a site that the node's is cut off from.

**Tests.** `faults/test_partitions.py`.

**Cost.** If the leader changes or the cut is healed after those 20 s, the node becomes ready after the command has said that it is not.
