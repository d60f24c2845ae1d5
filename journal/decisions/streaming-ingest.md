# Who cuts an ingest: the client or a node

## The problem

Clients cut their own pieces, and nodes believed them. Outside checks with nothing but the ordinary token committed a false
statistic, a piece under the wrong tile and a doubled patch, and got wrong answers with exit status 0. A Python client would
also have needed a second cutter.

## Options

1. **Only nodes cut.** Clients send plain cells. No piece, receipt or manifest leaves the nodes, so there is nothing to verify or
   to sign. This is much the simplest to trust.
2. **Only clients cut**, and nodes verify. Python needs a cutter, and a node cannot cheaply check that a halo copy equals its cell.
3. **Both**, with a second credential for cutting in the client.

We built the [streaming call](../../docs/guide/streaming-ingest.md), and timed it against cutting in the client at 8ce84bd. One client with
8 cores loaded 311 million cells into 3 x 3 one-core nodes of 1 GiB, 40 to 120 ms apart on links of 1 Gbit/s. The machine was a quiet
32-core AMD EPYC; three runs, with warm nodes.

```
./trixel bench peers --only bulk --days 2 --seed 81
```

| | seconds | the client's core-seconds | the entry node, ms a stored MB |
|---|---|---|---|
| dense field, cut by the client | 12.9, 10.4, 9.1 | 13.7, 10.3, 10.2 | 10.6, 6.5, 7.6 |
| dense field, streamed | 16.5, 14.5, 13.7 | 7.7, 6.0, 6.2 | 19.5, 16.9, 15.7 |
| rain, cut by the client | 5.2, 4.9, 5.3 | 8.7, 6.8, 6.7 | 12.1, 8.4, 7.3 |
| rain, streamed | 6.0, 6.3, 6.4 | 5.4, 5.6, 5.2 | 27.4, 27.7, 30.3 |

Streaming took 1.15 to 1.5 times as long, and the entry node's one core was the limit: it was busy for 75 to 90% of the time. It also
makes batches of 16 MiB on such a node, where a client makes them of 160, so patches are shorter in time until they are compacted. The
figures for cutting in the client are from before nodes verified its pieces.

## What we chose

Both. Ingests must not get slower, and a bulk load should not spend the cores that jobs need. Everyone streams, unless the operator has
given them a loader's token. Both ways run the same loop (`ingest/Upload`) and the same cutter. Later, [only the first option was kept](../bugs/b26-loader-answers-by-node.md).

**Wrong guess:** we expected streaming to be several times slower on one-core nodes. It is not, since cutting in the client is already held
back by the entry nodes and the links, and a node's JVM stays warm where a client's starts cold.

## Decisions within the call

- **The client pushes; the node does not ask for bands.** Pulling would have fitted the cutter as it was, but costs a round trip for each band,
  or a prefetcher. Instead the cutter announces each band (`CellSource.fetch`), and takes them in the order in which cells come.
- **Slabs count cells, not rows.** One row of a fine grid with many levels is larger than a message should be.
- **The node draws the attempt's id.** With the client's, two nodes with different heaps would cut different pieces under the same keys, and a
  client could write under a committed id.
- **Failing over sends everything again.** Resuming needs the cutter's state, or a manifest that outlives its node. It would matter for one ingest
  of hours. To soften it, an attempt waits for copies or the catalog for as long as it has already run.
- **A band's memory is accounted, not estimated.** Its cells do not bound it: points that are scattered in place and time make a patch each, of
  several hundred bytes. Selections are charged as they are made, and a band that passes its allowance is halved (`BandAllowance`).
- **Declaring a size can fail an ingest that would otherwise pass**, since a few cells can touch many tiles. No formula covered monthly steps and
  scattered points alike, so the client tries once more without a size.

## Left to do

- Curvilinear grids send their positions at every step, which triples the bytes of a single layer.
- A large stream holds its memory until it has committed, so a node of 1 GiB does not overlap one's commit with the next one's cells.
- Within its turn on a core, the cutter spreads over the JVM's common pool, which the node's scheduler does not see.
