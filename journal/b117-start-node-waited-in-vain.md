# B117: `cluster start-node` waited 90 s for a node that could not catch up

**How it showed.** At a wiped site that was cut off, it took 117 s to say that the node answers but does not serve.

**Found by** [the promise check](promise-checks.md), in `wiped-founders`.

**Cause.** After 20 s for an election, it gives the node 90 s to catch up if the catalog is available. It asked any node about that, and the command itself reaches all sites.

**Fix.** It asks only the nodes of sites that the node's own is not cut off from (`StartupMonitor`). The 20 s stay.

**Tests.** `faults/test_partitions.py`.

**Cost.** None.
