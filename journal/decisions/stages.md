# Stages and running values

## The problem

An anomaly needs a climatology that may be larger than any node's heap, and a dry spell needs each cell's steps in order.
Tiles last four days and lie on different nodes. Neither kind of value may cross between sites unreduced, and
both must survive the loss of any node.

## Stages

| option | why not, or why |
|---|---|
| Copy the stage to every node, like timeless data | Twelve normals on 37 levels of ERA5 are 3.7 GB a variable, times the nodes. Not built. |
| Compute a stage's chunk when a scan first asks for it | The scan holds memory while it waits for a merge that needs memory, so a full node deadlocks. Not built. |
| Ingest it as a hidden dataset | It would go through the log and be copied to other sites, for data that can be recomputed. Not built. |
| **Prepare first, then pull pages** | Chosen. |

Before a merger takes any memory, it has the chunks of the stages that it will read computed at its site, from the bottom up.
Each chunk has a keeper, chosen by hash, which is an ordinary merger that writes its blocks to a temporary file. Scans pull
pages of 32 by 64 cells, each with a checksum, for the layers that `select` picks. The pages appear as patches, so no scanner
changed. A scan that misses a page leaves its tile unanswered, and the merger prepares again.

## Running values

| option | why not, or why |
|---|---|
| Each tile replays the tiles since the last restart | Quadratic: 46 times the work for a yearly restart. Not built. |
| One node fetches all tiles of a trixel | It moves every cell that is read, with its partners. Not built. |
| Holders hand the values to each other | A death in a chain needs a protocol of its own to keep each tile counted once. Not built. |
| **The merger hands them on** | Chosen. |

A tile's last values, its *carry*, travel inside its partial. So the rule that uses exactly one answer for each tile covers them too,
with hedging and retries as they were. The merger scans the tiles that start at one time side by side, and sends their carries with the next
round. It costs two hops, and a barrier for each bucket: 92 a year. If the carries of all trixels would pass 8 MB, the
trixels are dealt into several sweeps. A tile that is split during a round restarts the attempt, since its leaves may belong to different rounds.

Chunks stay independent: each runs through the steps since the last restart before its own. Without `restart`, a result of
n chunks in time therefore reads its data n / 2 times. Keeping carries between chunks would cure that, and would tie the chunks' order and retries together.

Ingests may interleave their steps within a tile. Going step by step through all patches would decompress each
layer up to 32 times, so `RunningScanner` cuts patches into runs of steps with no other step between them, and sorts the runs.

## Curvilinear stages

The catalog has only a checksum of a curvilinear grid's positions, and a scan needs them to find a stage's cells in its tile.

| option | why not, or why |
|---|---|
| Take the positions from the driving patches | It serves a join by `cell` alone, and neither a stage that drives nor a `nearest` join. Not built. |
| Add `min(lat)` and `min(lon)` to the stage's entries | Empty groups are cells too, and would have none. Not built. |
| **A hidden stage reads them from one stored step** | Chosen. It is kept, lost and computed again like any other. A node caches the positions by their checksum. |

Its name is one that no job can give, or a user's stage could put false positions into that cache. The first version never had it prepared, since no job names it, and every scan waited for it until its timeout.

## Pages of one value

A stage's files hold plain doubles, so a field of the sea took as much room over land. A page of one value is now kept as that value, in memory. It still counts in full against the limits, which then bound that memory too.
