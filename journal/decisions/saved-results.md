# Saving a result as a dataset

## The problem

A climatology was computed again by every job that used it, or else downloaded and ingested. The second way loses the groups'
extents (a zonal mean has one column, which no file can give an extent), the inputs' restrictions, and how it was made.

## Where the cells are cut

| option | for | against |
|---|---|---|
| The client fetches and ingests. | No new call. | The result crosses the client's link twice. |
| **One node fetches the result into a scratch file, and ingests that.** | Both halves exist, with their failover, limits and durability. Memory is bounded. | One node's disk and cores. |
| Each merging node cuts and stores its own blocks. | Scales with the nodes. | Blocks are runs of groups, and pieces are tiles with halos, so this needs a shuffle. It would be a second ingest path to keep durable. |

A result is limited in size and is usually far smaller than its input, so the second was built. The others were not.
The scratch file is needed because blocks come in any order, and twice after a failure, while an ingest reads step by step.

## One commit

The manifest carries the save. Applying it removes the steps in the range, adds the new ones and records the save, so
no reader sees half of it, and a step that the new result lacks goes too. The job's id makes it idempotent: a client
that fails over asks another node to save the same job, and gets the same version. The request also carries the newest version
that the client had seen, so a node that wakes late cannot undo a later save.

The dataset is created in an entry of its own, once the result is whole. A job that fails or is cancelled leaves nothing, but
a first ingest that fails leaves an empty dataset. Creating it in the commit would have needed pieces that belong to no dataset yet.

## Staleness

Marking saves as stale at each ingest would charge every commit for them, and would miss an ingest between the job's
snapshot and its save. So it is computed when asked. A save records, for each input, the times that it could have read and how many
steps or granules those held. It is stale if the input is gone, or that count has changed, or one of them is newer than
the snapshot. The count keeps a delete visible after its tombstone has been collected.

## Rights

A saved dataset records its inputs, and the catalog follows them, through other saved datasets too, each time it is read. Copying their
readers at the time of the save would have left it open after an input was restricted.

## What random jobs found

- Which axes a result lacks was first inferred from its extents. `degrees: 180` has one row that spans the whole axis, and does
  have `lat`. The grid now records its axes, for stages too.
- A result by regions is one cell that covers the globe, so it is in every trixel's halo. With 960 values in that cell, its copies
  passed the memory that a node gives a band, and a cell cannot be halved. The trixels now take turns. The copies remain: a
  daily series of one year takes 2.8 MB.

## Measured

One node and the command, on 8 busy cores, once each, with `reuse: false`.

| result | `-o OUT.nc` | `--save` |
|---|---|---|
| 366 daily global means | 1.3 s | 1.6 s |
| 4 monthly maps, 4 million values | 2.0 s | 2.5 s |
| 31 daily maps, 32 million values | 2.8 s | 3.3 s |
