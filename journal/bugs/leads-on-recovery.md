# Leads on recovery that led to no fix

An independent check listed these.

**Two `recover --restored` at once.** Both coordinators may give up, but their clients ask again. In four rounds on real processes, 100 to 200 ms apart, both commands succeeded within 17 s.
`RestoredFederationTest.twoRecoveriesAtOnceBothEndWithALeader` does the same. A recovery that is interrupted leaves no leader, as the manual says.

**A further recovery without revocations, restrictions or tags.** The manual was out of date: those already wait for `Witnesses`. `backup` did not, so its hold could be forgotten. It waits now.

**A restored machine that leads alone.** It takes a list of members as old as the backup, and no call from any later node. The machine then sees just what it saw at a reboot before they joined, so no fix is possible.
Most of the voters that it knows were restored, which the guarantees exclude. `RestoredDisksTest` shows that it stops at the true leader's first call.
[B916](b916-founding-once.md) later narrowed this, and ended [the second founding](b519-old-permit-founds-again.md) (K15).

**A catalog's folder that is put back by hand.** Jobs fail for cells that were compacted or split since, as `known/test_restored_catalog_folder.py` shows. Nothing tells the nodes of such a copy, so nothing holds its pieces.
We weighed two fixes, and built neither:

- Read the cells from the compacted pieces. Those name no version, so a step that was replaced after the copy would be served as the old one.
- Hold all pieces for 7 days, as after a `backup`. Every federation would then pay for that in space, and an older copy would fail as before.

No fix can cover every such copy. A step that is replaced after it, and whose version expires, must be collected, and nothing tells that run from one without a copy.
For cells that were only compacted, a fix would take a new format of pieces that names each step's source, and a second way to find pieces. The job names the cells and exits with 3, so no answer is wrong.
