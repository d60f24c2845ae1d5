# An operator's word after a reboot, and no empty catalog over pieces

## The problems

1. [A machine that was restored from before others joined](../bugs/b02-restored-first-node.md) led a catalog of its own, and [could stop a sound node](../bugs/b96-fork-stops-sound-nodes.md).
   We had proved that no node can tell this from a reboot. The proof names its own way out: something that the backup does not cover.
2. A federation that was restored from a cold backup gave version 2 twice, with 7,856 and then 15,707 cells. `recover`, which skips versions, was refused because there was a leader.
3. A local cluster that had lost all its `catalog` folders founded an empty catalog, which took every piece for the remains of a failed ingest.

## Telling a reboot from a restore

| option | why not, or why |
|---|---|
| A hypervisor's generation id, or a counter in a TPM | Bare machines and containers lack the first, and a restore onto other hardware loses the second. |
| Every federation waits for an operator after a loss of power | The promise is that a full-sized one needs no help. Its 15 seats must all answer, so a fork takes a majority restored, which is beyond the promise. |
| **Only a smaller one waits, and the operator brings the list of members** | Chosen. The list in the operator's folder is in no node's backup. |

The permit is a list in the node's memory, and not a yes or no. So `start-node` can hand it to the first voter before the others run, and a voter that merely lags passes the check once it has caught up.
A process that drew its own disk incarnation, or has voted with it, needs none. Otherwise a federation could not even be founded where there is no `/dev/shm`.
A test of empty logs showed that it could not in any case: the survey took the asker's own replica to be at entry 0, which is ahead of an empty log, and waited for ever.

`resume` calls each node with that node's key from the folder, and not with the operator's token. Two earlier releases had no such token, and their disks have no marks, so their first start needs a `resume`.
And a catalog that may be stale cannot say who is an operator now. Any member's key is accepted, as it is for the fence of a recovery.

**What it costs.** A small federation needs one command after most of its voters reboot. An operator whose folder is as old as the backup can still let a restored machine lead alone. It then stops at the first call of the true leader, as before.

## Recovery despite a leader

`recover --restored` only drops the refusal. The fence already stops a voter before it says where its log ends, so every entry that a live leader has committed is in some reported log.
`RestoredFederationTest` writes throughout such a recovery. A leader that does not answer still makes it refuse, since that one could not be fenced.

We did not make versions leap at every unwitnessed start. Every loss of power would then bring numbers of 15 digits, and full names already keep one name from having two answers.

## Pieces

The first idea was to withhold the permit in `cluster up`. That covers one way in, but not a forgotten permit on a real machine. So the founder refuses while any node that answers holds pieces,
and so do unproven voters whose logs are all empty. A holder may be silent just then, so each disk also has the federation's first id in `dir/origin`, and joins no other while it has pieces.
Earlier releases ignore that file.
