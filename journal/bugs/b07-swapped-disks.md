# B7: two nodes with each other's disks voided a seat

**How it showed.** Two stopped nodes were given each other's disks. Both were accepted, and the federation was `fully_replicated`. After the loss of two other disks and a restart, the catalog never returned.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** The identity on a disk named no node. Each node registered the other's incarnation, and so retired the one that its peer had just taken a seat with.

**Fix.** The identity names its node. Any other node refuses to start on that disk, says whose it is, and leaves it as it is, so the disks can be swapped back.
Another federation's disk was refused already, by its configuration or its bootstrap's id.

**Test.** `RestoredDisksTest.aNodeRefusesAnotherNodesDiskAndLeavesItAsItIs`.

**What it cost.** The identity has a new field, as part of format 6. The node stays down until it gets its own disk or an empty one, and `status` shows it so.
