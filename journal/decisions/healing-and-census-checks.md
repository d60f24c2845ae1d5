# Two checks of the simulation, made strict again

[An independent check](changed-tests-since-ea11b948.md) found both too loose.

**`Healing`** had come to wait until no node was being made up for, and so never lost a node that had only just returned. Without that wait, one of 120 seeds failed, the one that had prompted it (820088).
Its script stopped a node that had no slots, and waited for them to move. The wait is gone, and the script waits for moves only if the node has slots. All its later checks apply either way.
So that the case does not depend on luck, healing in peace now loses the node a second time, within 3 s of its first new slot.

**`Census`** once allowed the busiest node 12 calls for all the counts of an ingest and a job. That script now takes 18, among 180 nodes as among 999.
It holds the commit back for over 2 s, and the first guarantee then demands a second count of the copies. Each count is one question through the tree, of up to 10 calls.
So 12 could be met only by breaking that guarantee. The script has a joint bound of 20 beside its two separate ones.

A bound of 12 for a further ingest that is not held back, with a job, held only by the luck of the draw. At a later commit it took 20 calls among 999 nodes, and 9 among 900. It was removed again.
That draw also made the ingest too slow for the script's fixed 2 s, since holders took 1.4 s to store a parcel. So the script now waits until the commit has been held back.
It still rests on timing: among 960 nodes, which the test does not use, its job makes no false start.

## Two events that quorum reads took away

**"Part that had lost its copies"** is a reply to `CommitParts` that names parts to send again. `BulkIngests` demanded it of one of its 40 schedules. At 2dd909028 two reached it (seeds 4 and 25), and after the schedules had shifted none did.
We suspected the product, since the loss of one of several disks lapses receipts in a new way. It was chance: `CopyAudit` and the catalog's check of witnesses are unchanged, and both notice such a loss.

- A first script (c1b92737e) wiped every disk and still missed the event. It also cut the power, so the client waited 20 s for its node. The lease of the parts ended meanwhile, and the client rightly began anew.
- `LostParts` takes every copy while the commit is held, and lets it go once the nodes have registered again. Each of its schedules must reach the event, and 200 of 200 did. The demand has moved there; the 40 schedules are as they were.
- It catches two planted bugs. If `CopyAudit` ignores that nodes have changed, seeds 1 to 4 all commit parts with no copy. If `PageCommands` ignores the witnesses, seeds 2 and 4 do.

**"Job begun again after an ingest"** needs a job whose snapshot is written late, and a quorum read now fixes it before the ingest commits. `FalseStart` has the voters refuse reads while it plays, so the race is the earlier one.
An independent check found it as strict: no assertion, wait or seed changed. Reads beside ingests are left to `LateRecords`.
