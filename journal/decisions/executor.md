# Why the executor is ours, and why it pulls

## The problem

A job must run where its tiles are, never move raw cells between sites, read one snapshot, and count each tile exactly
once while nodes die. We would rather not write a distributed executor, so we first looked for one that does this.

## Options

None of the engines was run as a carrier for Trixel; this is from their documentation and trackers. The speeds are from
earlier trials of the main job on 8 cores, and are good to about a factor of 1.5.

| engine | would give | would break, or leave to us |
|---|---|---|
| Spark | Retries that count one attempt; SQL. | Locality is a wish: after `spark.locality.wait` a task runs elsewhere and its cells follow it. Shuffles know nothing of sites. Storage, halos and snapshots stay ours. Its sums change with the thread count. 2.4 million cells/s a core with the join, 18 without. |
| Ignite 2 | The closest fit: `affinityCall` pins several caches' partition while a task runs. | The number of partitions is fixed, so splitting a hot tile means re-keying. MVCC was removed, so snapshots stay ours. A change of membership starts a cluster-wide exchange, over the WAN. |
| Ignite 3 | Co-located tables and snapshot reads. | Data is replicated by majority, so surviving a site and two nodes takes 15 copies, not 6. |
| Trino | Hard locality and partial aggregation. | Exchanges ignore sites; retries need a spooling store; no storage and no halos. |
| ours | | We must get retries right ourselves. A plain exact Java kernel did 656 million cells/s a core in the same trials. |

With any of them we would still write placement, snapshots, halos, exact states and the kernels, and would then spend our
effort keeping the engine from moving data. What is left of "an executor" is small: a job is one map and one merge.

## Push or pull

The first sketch had the coordinator send each worker one task, and workers *push* partials to mergers. That needs a
protocol for the three to agree on which attempt counts, and state at a merger that outlives any one call.

We chose to *pull*: the client pulls chunks through an entry node, which pulls each from a merger, which pulls partials
from holders. All state for a chunk lives in one call at one merger. Cancelling is closing the call. Exactly-once is one
class, `Scatter`, which scans, halo exchange and repair all use. Takeover needs no code: another node derives the same
chunks from the job's record.

The price, not measured against a built alternative:

- A worker gets one request for each chunk, not one for the job. Ten years of daily maps is about 900 chunks.
- Groups that lie inside one tile travel to the merger as states too. That is traffic within a site, and saves a second
  path for results.
- When the entry node of a `run` dies, the chunks under way are computed again.

## Liveness

Gossip or heartbeats cost every node something every second, and grow with the federation. Only a caller that is waiting
needs to know whether a node is alive, so only such a caller asks. The price is that each node finds out for itself, at
3 s for a frozen peer. A site would cost that for each of its nodes in turn, so doubt about one node starts checks of its
neighbours.

## A wrong guess

We first took it that an error from using a partial would reach the merger. It may not: when the merger scans its own tiles,
a failure in one lane of the scan interrupts the others, perhaps half way through a merge, and only the first failure is
reported. The half-merged tile would have been scanned again elsewhere. Found by reading, before it ran; now any failure
to use an answer ends the chunk, and `ScatterTest` plays that history.
