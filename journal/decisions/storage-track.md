# Real storage machines: where to start from

[Several disks a node](several-disks.md), and [racks with a repair rate that changes while running](racks.md), are in the product. Racks and the rate are behind format 10. Disks need no gate, since the log has nothing of them.

Independent checks found seven faults in them, and all are fixed. The worst two: a disk from before a wipe was taken for an absent one, so that lost pieces counted; and a new node's rack passed the gate, which stopped the earlier release's nodes.

## Open

- A rare race over a mapped page lets a hung disk stall its whole node. Healing fills the last nodes of a rack at a site of two. Both are in the manual's limits, and their pages say what a cure would cost.
- No scan has been timed on several real disks.
- A disk that is replaced again and again waits out its back-off, even when it is given `new-disk`.

## Not begun

- Cheaper moving of bytes. [A warm refill of large pieces](../measurements/refill-cost.md) costs about the 6 processor seconds a GB that were asked for. Small pieces and loads are still to be measured.
- Upkeep that costs only what changed.
- One place that says where a piece belongs, and whether it is safe.
