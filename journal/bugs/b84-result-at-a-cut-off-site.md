# B84: `result` stayed at a cut-off site that lacked a tile

**How it showed.** On 3 x 5, two nodes of a site died, and the other three were cut off. `result`, with that site listed first, exited with 3 after its timeout.
The client reached ten nodes that had every tile, and `run` worked.

**Found by** an independent tester of the core.

**Cause.** A confirmed job needs no catalog, so its coordinator had no occasion to say that it was cut off. It waited for the tiles, and the client does not fail over on `DATA_UNAVAILABLE`.

**Fix.** When a coordinator says that it waits for cells, the client asks it, in the background, for a read barrier. If that fails there and succeeds at another listed node, the client fails over
to another site (`CutOffWatch`). If no node is better off, it waits as before, and the error still names the trixels.

An independent tester found that the client asked only once, since a node tells of an obstacle once. If no node had the catalog at that moment, it stayed for good.
It now asks again after every 3 s in which the coordinator is silent.

**Tests.** `JobTimeoutTest`.

**Cost.** A job that waits for cells costs a read barrier every 3 s; at a node without the catalog, one at every listed node.
