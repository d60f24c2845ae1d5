# B18: a nearly full disk stalled a drain

**How it showed.** Rebalancing filled one node's small disk while another node was drained. The drain never ended, though four nodes had room.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Repair stores 4 MiB at a time, so the disk stopped just above its reserve. It refused every put, but said that it had room, so no move was cancelled. When moves were cancelled, sweeping them made room, and the same moves began again.

**Fix.** A disk that has refused a put is full until that put would fit, and `status` says so. After a cancellation, the rebalancer gives the nodes that caused it no slots while it has other moves to make.

**Tests.** `ReclaimTest`, `RebalancerTest`, and `faults/test_stalled_drain.py`, which needs root, and allows the drain 160 s in which nothing is copied. The case that showed it now drains in 144 s, of which 120 are the wait before the cancellation.

**Cost.** A disk counts as full up to one put earlier, and its repair waits meanwhile. A new leader of the catalog does not know which nodes stalled, so a drain may wait two minutes more.
