# B1022: a node with no working disk was ready, and full

**Found by** an independent check.

**How it showed.** `/readyz` was 200 with both disks unmounted, and the only critical alert said to add nodes.

**Cause.** Readiness asked only about `dir`, and "no room" was taken for "full".

**Fix.** `PieceStore` tells `hasWorkingDisk` from `isFull`. Such a node is not ready, and `trixel_disk_failed` is 1.

**Test.** `testing/e2e/faults/test_node_without_disks.py`, and `AilingDisksTest`.
