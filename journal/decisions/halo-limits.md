# Limits on halos, and cancelling a widening

## The problem

`dataset alter --halo-km 5000`, where metres were meant, bound every later ingest to 30 copies of each cell, even if it was
interrupted. `show` did not say so, and an `alter` to 5 km finished the 5,000. `--halo-time 200000d` on an empty dataset succeeded
at once, and the dataset then refused every ingest, for good.

## The estimate

`HaloCost` multiplies the mean number of trixels within the distance, at 128 evenly spread points, by `1 + 2 T / bucket`.
`HaloCostTest` holds that to within 10% of what the cutter stores, for seven halos and tilings.

| option | why, or why not |
|---|---|
| A fixed limit in km and hours | A day is 1.5 copies with the default buckets, and 49 with the shortest. |
| Steiner's formula for the area around a triangle | No sampling, but it fails beyond a quarter turn, and is a second copy of the halo rule. |
| Cutting the dataset's own cells | There are none at `create`, and a swath has no grid. |
| **Sampling the globe** | A few milliseconds. It is too low for a small region at a corner of trixels, by up to six times. |

Copies that a coarse cell's extent or a step's bounds cause are left out. Otherwise some grid would have the default halo refused.

## What cannot be stored

The hard limit of 256 copies is a choice: it admits the whole globe with the default tiles, and `WideHaloMemoryTest` cuts at it in a
heap of 192 MB. Two more follow from what would refuse an ingest: the pieces of one step, and the memory for one row of a grid. A swath's
rows are not known beforehand. That test found a row of 80 cells refused at 256 copies, so such rows are now halved by columns.

Whether a widening's rims fit depends on the cells that are stored. An upper bound from the catalog counts whole neighbouring
pieces, and would refuse 1 km. So the backfill finds out: a rim over 64 MiB cancels the widening. Before, the halo became usable all
the same, and jobs failed on it. A node also gathered four rims at once for each backfill, at three times their size; it now gathers 64 MiB in all.

## Cancelling

Cancelling only lowers the dataset's `ingestHalo`. No answer can suffer, since each batch records the halo that it was cut with, merges
keep to one halo, and a missing rim is fetched. The danger was a widening that comes back: a command may enter the log twice, and a
client repeats its request at another node. So the dataset counts cancellations, as a fencing token.

| race | what settles it |
|---|---|
| A late copy of a begin, a finish or a cancel | It names an old count, and is refused. |
| Two storable widenings whose union is not | A begin names the pending halo that it checked against (compare-and-set). |
| A client's retry after a cancel, or after a wider widening began | The request carries the count and the pending halo from before its first try. |
| A rim that is stored after the cancel | Its arrival makes the sweeper look again. |
| A sweep that began before a new widening | It removes nothing if the halos have changed. If it still loses that race, jobs fetch the rim until repair stores it. |

An `alter` used to finish everything that was pending, so that one set of rims served two widenings at once. It now finishes only what it
names. Two at once, in space and in time, cost the slower one a second backfill.

We first reported a cancelled widening as `CANCELLED`. Clients take that from a node to mean that it is stopping, so `alter` tried
other nodes for a minute, and then blamed the catalog. It has a code of its own.

## Rims of compacted batches

One `alter --halo-km 20000 --force` on a swath that had been compacted into one batch of 341 MB ran all three nodes of 1 GiB out of memory.
Our first guess was that rims were not charged. They were, and a heap dump showed only 162 MB of them. But 608 MB lay in `AnswerBuffer`s, which should hold 32 KiB.

A node that gathers from itself takes each part on the thread that cuts it. Four rims at once outgrew their budget, which unwinds a task to begin it again.
The cutter's budget caught that signal first, took it for its own, and cut the next part, for a gatherer that had already failed. Every unsent part stayed in the buffer.
Scans that fetch rims, and merges that scan at their own node, nest in the same way.

| option | verdict |
|---|---|
| Clear the buffer when sending fails | It ends the growth, but the cutter would still retry for a dead caller. |
| Take local replies on another thread | A thread switch for every reply, and the exception would still have to cross. |
| **A restart names its task, and other tasks let it pass** | Chosen. It covers every nesting. The same `alter` is now refused and cancelled in 3 s. |

Reading on from there, we found five more faults. None had been seen to kill a node. We reproduced the first on a real node: after a merge of 117 MB
under a halo of 4,600 km, a job that had worked was refused, and repair went on failing.

| fault | remedy | why not otherwise |
|---|---|---|
| Widening first and compacting afterwards could make a rim too large ever to be gathered, under a halo that cannot be taken back. | Such batches are merged only up to 32 MiB, and the catalog refuses a merge that a widening overtook. | Neighbours times the largest piece would allow larger merges, but is no bound once tiles are split. Storing a rim in parts would lift the limit, but changes keys, repair and scans. |
| Until a merged batch's rims were stored, a job within the halo fetched them, and was refused if they came to over 64 MiB. | It tries another holder, or waits. | |
| A backfill that was short of memory skipped the rim, and the halo became usable unchecked. | For a batch of over 64 MiB, `alter` fails and the widening stays pending. | Failing for every batch would let one busy node block harmless widenings. |
| A copy reserved for two pieces, but gRPC read four ahead, and a rim may be four times the largest piece. | The window shrinks for large pieces, and is reserved. Rims of over 16 MiB are gathered instead of copied. | Reserving for four of the largest would exceed repair's guaranteed 36 MiB. |
| The scrub, and every scan that met damage, read a whole rim uncharged. | Pieces of over 1 MiB are verified a block at a time. | |

With these remedies, that merge made four batches, and the job gave its old answer again. But rebuilding 3 GB of rims on one node of a busy machine took over
a minute, and a job that came meanwhile timed out after 30 s. Merging stored rims, instead of gathering them again, would close that gap.
