# B2: a restored first node led a catalog of its own

**How it showed.** A federation of one node was backed up with its `node.yaml`, and grew to three sites. Restored, the node elected itself with both peers up, missed an
ingest, gave its version to another, and said `fully_replicated`.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** It knew of no other node, so it needed no witness, and it ignored the real leader's calls.

**Fix.** Beside [B1's](b01-restored-disk-votes.md):

- The mark says whether the federation had other members. If so, a disk that is short of it never votes, even if it believes that it is alone.
- The leader calls the silent voters, and the initial voters without a seat, every second (`RollCall`). Every call says how to reach the caller. The restored node learns the log from it, and takes a new seat with no operator.
- Without a mark, and without a proven voter in every quorum, a node listens for such a call for 6 s before it votes. It also waits for any node that its configuration has and its replica lacks.
- A leader that is called by another, which its up-to-date replica does not have as a member, has forked. It stops, says so, and refuses that disk from then on.

**What no fix can cover.** If the whole machine, its configuration included, is restored from before any other node joined, and no other node can reach it, then all that it can see is what a lone node
sees after a reboot, which must work. It leads alone until the first call, and what is written through it meanwhile stays on its disk alone. The current `node.yaml`, or an empty `dir`, prevents that.

Take two runs. In the first, a lone node reboots at some moment, and nobody ever joins. In the second, its machine is backed up at that moment, others join and take writes, they are cut off, and the backup is started.
The node's disk, configuration and memory are the same in both, and no message arrives in either. Its clock shows no more than a longer reboot would. So whatever it does in one run, it does in the other. In the first it must lead
within some time, or a federation of one could not survive a reboot. So it leads in the second, where the cut may outlast any wait. Only something that the backup does not cover could tell them apart: a counter in
hardware, an outside service, or an operator's word at every reboot. The same holds for a group of voters that is restored together.

**Tests.** `faults/test_restored_disks.py`: restored files, a restored machine, and the fork that is found later. What was left is now closed by [an operator's word](../decisions/resume.md).

**What it cost.** A lone node starts 6 s later after a reboot. The leader makes a call a second to each silent voter.

## An independent attempt

It forked the catalog with the current configuration on every node. One of three voters was down while the federation grew, and the other two machines were restored from before that.
Any proven peer was taken to show that the federation had not grown, so the three elected a leader at once. Now only a proven voter in every quorum shows that, and otherwise the node listens
and waits as above (`RestoredDisksTest.aProvenVoterThatMissedTheGrowthDoesNotVouchForARestoredSite`). So two of three voters that reboot together start 6 s later.
With old configurations, and no later node in reach, such a group is in the case that no fix can cover.

A second attempt found a further cost. If the configuration lists a node that was added but has never joined, those two voters wait for it, and the catalog is down until it starts.
They say for whom they wait. Their disks cannot tell this from the fork above.
