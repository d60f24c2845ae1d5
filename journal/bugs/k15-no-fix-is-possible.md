# K15: a restored first node that is resumed with an equally old folder

**Found by** an independent check, as a form of [B916](b916-founding-once.md). It is still open, and no fix is possible while one node can be a federation.

**How it shows.** One node grows to three. Its disk is put back from before the growth, the later nodes cannot reach it, and `resume` is run with a federation folder of the same age, by a user whose state folder has no note of the joins. The node leads alone. What it takes is lost when it later stops.

**Why nothing can tell.** Take two runs. In A the node never grew: it reboots, and its operator runs `resume`. B is the history above. The node decides by its disk, its machine's memory, its configuration, the operator's request and the calls that it gets.
In B all five are A's, bit for bit: the disk and the configuration are copies from then, a reboot empties the memory, the request is made from the old folder, and no call arrives. In A the node must take writes, or a federation of one could never reboot. So it takes them in B.

| attempt | why it fails |
|---|---|
| Compare the disk's age with the clock | A machine that was off for a month looks the same. |
| Wait longer to be called | A partition can last longer. |
| A counter in the operator's folder | It is as old as the folder. The state folder has one, and B lacks it. |
| Look for the inode or the file system's id | An image of the volume keeps both, and an honest move to a new disk changes both. |
| Have growth write to something that a restore leaves alone | There is nothing: a counter in hardware or an outside service would be needed. |

**What limits the harm.** The true leader calls the first voters every second, and the node then stops and keeps its data for the operator. That now holds for a catalog of another origin too ([B1150](b1150-leftover-permit.md)).
