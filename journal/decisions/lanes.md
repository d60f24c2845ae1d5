# Lanes: one ingest on many nodes, committed by reference

## The problem

One ingest was read by one thread and cut by one node, at about 55 million cells a second. Ten years of hourly rain at 0.1 degrees would have taken 3.5 hours, but were refused after 230 days,
because one log entry had to hold every receipt. An entry that did fit took up to 2.7 s to apply, on every node. Three links of 1 Gbit/s allow 12 minutes.

## Where the manifest waits

| option | verdict |
|---|---|
| Many ingests, as many versions | It worked already, but is not atomic. |
| Lanes keep their manifests, and send them at the end | Receipts lapse whenever a node restarts, and the tile map moves on. A lane that dies after its part takes the part with it. |
| Manifests are staged as opaque rows | The same lapses, and the commit would have to check 20 minutes of receipts. |
| **A staged page is a committed ingest that no snapshot sees** | Chosen. Repair, handoff, splits, moves and widenings already look after every batch in the catalog, so none of them changed. |

Only the last was built. It needed one change elsewhere: compaction must not forget a bucket whose batches it cannot see yet.
It also moved the watch on an abandoned ingest from all its holders to the leader.

## How it becomes visible

Ten terabytes of rain have 3.2 million steps, and each has a row, which may replace an older one. No one entry can write those.

| option | verdict |
|---|---|
| Rows name their ingest, and readers look up its version | Nothing waits. But a version is read in eight kinds of row and key, and each reader that forgot the look-up would give a wrong answer. |
| Take the version first, and write the rows afterwards | Jobs on the dataset would wait, and cached batches would no longer be true of a version for good. |
| **Write the rows as of a version that is yet to come** | Chosen. Readers already ignore what is newer than their snapshot, so only the summary of a dataset had to change. |

The price is that writes to the dataset wait. If the very next version is reserved, so do all other writes, since any of them would reach it. So a long installation reserves one further ahead, and leaves a gap in the numbers.
A short one does not, so that ordinary users see none.

Conflicts are checked by reading the pages under the lock, before any row is written. A cheaper rule, that any write to the dataset conflicts, would never let a load commit beside a busy feed.
The pass is skipped if the dataset has not been written since the client last looked.

Processor time of the applying thread, for a synthetic manifest of 10 TB: 33,333 batches of 96 steps and 128 tiles (`BulkIngestTest`, with `-Dterabytes=10`).

| | entries | mean, ms | slowest, ms |
|---|---|---|---|
| Staging | 8,334 | 0.4 | 9.5 |
| Installing | 1,513 | 10 | 34 |
| Installing the same steps again, which replaces them all | 2,064 | 10 | 22 |

In a cold JVM on a busy machine the first entry took 69 ms. The entries follow one another, so across sites such an installation should take five to eight minutes. That was not measured.

## Receipts

Every node used to check every receipt: for a global batch, one from each of 180 nodes. The proposer now runs the same check on its own replica, and sends the verdict with the index of the log.
The catalog accepts it if no node has started, and neither the members nor the map have changed since. Otherwise it is sent the receipts, so churn costs a round trip and never a livelock.

Staging alone would have brought back [acknowledgements on dead nodes](../bugs/b43-receipts-of-dead-nodes.md). So the commit pings all members through a tree, and if one is missing or has restarted, counts every copy anew.
We thought of keeping each page's signers, to spare that count. But it reads only indexes, and is little beside the load.

## What 180 machines showed

The first version ran `2 x cores` lanes with four parcels each, on nodes of one core. Each client moved 57 to 95 MB/s of the 125 that its links allow, and used one core of eight.

- We had guessed that a lane is bound by its processor, at about 35 million cells a second. It made 8 to 13 million, and was a third busy: a parcel waits for its slowest holder at three sites, and for the pacer.
  So a client now runs up to eight lanes a core, and each has eight parcels under way.
- While nodes warmed up, pings failed 6,300 times in four minutes, and 2,900 stores were given up. Each became a hinted copy, whose repair and handoff made the nodes busier still.
  A part's parcels now wait for a holder that has only just fallen silent. Small ingests do not, since a dead holder would then cost them 15 s.
- Voters were lanes like any other node, and catalog writes timed out. They are now left out at a large site.

These three were changed together, and their gains were not measured apart.

## The transport

A profile of six cold nodes that loaded 720 MB a copy had 135 s: 70 in the compilers, 15 in cutting, 14 in the sockets' threads, 4 in the disks, 4 in Raft and 3 in the collector.
Below the compilers no method of the transport has more than 1.5 s.

We parsed parcels and slices in place, which saves two copies, and raised the bytes that a socket writes at once from 64 to 256 KiB. The time outside the compilers went from 65 to 63 s, and parsing from 2.7 to 2.5 s,
which is within the noise. What looks like copying is probably the first touch of fresh heap. The change is in the history, and was reverted. A real gain would need parcels to bypass gRPC and the heap.

## Evenness and memory

Three clients, one at each site of two one-core nodes, left the busiest node at 1.29 times the mean processor time. One client left it at 1.35 and 1.46 on that federation, and at 2.05 on three sites of three, since only its own site cuts.
From 0.3 to 3 billion cells, the largest live heap that we sampled on a node went from 78 to 83 MB. The client's went from 34 to 82 MB, in 7 and 21 samples. Each figure is of one run on a busy machine.

## Cutting's share of the cores

Cutting now has the weight of verification, 8, where it had that of maintenance, 1. We timed that change alone, in turn with the commit before, on 32 cores:
`./trixel bench --days 2 --swath-days 1 --temperature-days 1 --round-trip-ms 40,80,120 --warm-up 10s --duration 25s --processors 7`.

| | before | after |
|---|---|---|
| An hour's ingest, s | 28.2, 18.7, 18.7 | 20.5, 20.8, 19.6 |
| Small jobs' median, s | 0.86, 0.38, 0.48 | 0.45, 0.62, 0.44 |
| Small jobs' p99, s | 36.1, 3.9, 6.0 | 7.0, 4.5, 3.6 |

**It shows no gain, and no cost.** Each run had one ingest, on nodes that were still compiling, and 105 scheduled cores shared 32 real ones, so the kernel may have divided the time and not our scheduler.
An earlier run on another mix had cut the wait from 4.9 to 1.3 times. The target of 3 s is not shown to be met.
