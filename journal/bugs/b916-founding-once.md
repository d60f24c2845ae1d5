# B916 (K15): a rebuilt first node founded a second catalog

**Found by** an independent check. A federation of one node grew to three. The first machine was built again from its original folder while the others were frozen, and it gave version 1 again.

**Cause.** The permit to found was a file in that folder, and the node took ten seconds of silence for absence.

A machine that is built again from a folder sees exactly what a first start from that folder sees. So whatever tells them apart must come from outside the folder.

| option | verdict |
|---|---|
| Listen for longer, or let the file lapse sooner | Both only narrow the window. |
| Found at a client's first call | A loader that creates its dataset makes that call after a loss too. |
| Let `resume` found | The manual suggests running it from a timer. |
| A command for every first start | Safe, but it breaks every script that installs a federation. |
| A permit in the machine's memory, given by a command | Chosen. `cluster up` and `configure` give it on their own machine, so only a small federation on other machines has a new step, `trixel found`. |

The file remains for three sites of five nodes. Founding there takes 15 empty voters at three sites, which no promised loss leaves. That is a trade: such a federation installs as before, and a copy of its file
could found again within 7 days if all 15 were wiped and no later member called. For a small one, all the first voters can be one promised loss after it has grown, so there the file counts for nothing.
A node without a permit now waits instead of stopping, so `GrowthMark` has gone.

## The form with a restored disk

The disk is put back from before the others joined, and `resume` gets a folder as old. Two things knew better, and were not used:

- The node forgot a longer list of members when it was given a shorter one. It now keeps every name.
- The operator's machine had added those nodes. It now notes them in the user's state folder (`JoinedNames`), and `resume` sends them too.

If that note is also missing, and no later node calls, nothing can help. The disk, the configuration, the operator's inputs and the network are then the same, bit for bit, as at a reboot before the growth.
The node must resume in that run, so it resumes in this one. The guarantees exclude it, since most of the voters that the node knows were restored.

**Tests.** `BootstrapTest` and `faults/test_old_folders.py`.
