# B18: a nearly full disk stalled a drain

**How it showed.** Rebalancing filled one node's small disk while another node was drained. The drain never ended, though four nodes had room.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Repair stores 4 MiB at a time, so the disk stopped just above its reserve. It refused every put, but said that it had room, so no move was cancelled. When moves were cancelled, sweeping them made room, and the same moves began again.

**Fix.** A disk that has refused a put is full until that put would fit, and `status` says so. After a cancellation, the rebalancer gives the nodes that caused it no slots while it has other moves to make.
A full node is waited for 45 s, and only one that is down for two minutes: that wait is for a restart, and it outlasted a drain's default timeout.

**Tests.** `ReclaimTest`, `RebalancerTest`, `MapSwitchoverTest` (both waits; added by an independent tester), and `faults/test_stalled_drain.py`, which needs root, and allows the drain 160 s in all. With a wait of two minutes it took 146 s, [too close to that limit](../measurements/strictness-of-fault-tests.md). It now takes 75 s on a loaded machine, and ends with the default timeout too.

**Cost.** A disk counts as full up to one put earlier, and its repair waits meanwhile. A new leader of the catalog does not know which nodes stalled, so a drain may wait 45 s more. A move or a split is cancelled sooner if a disk that it needs is full for a while, and a node that stays nearly full is tried again more often.
