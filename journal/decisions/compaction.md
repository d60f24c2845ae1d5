# Compaction

## The problem

A feed that ingests every hour leaves a year as 8,760 batches and 1.1 million pieces of one step each. A scan pays for each:
a look-up in the piece index, a header, a block with its checksum, and a patch to set up. The catalog keeps a record for each.
The aim was a scan within 1.2 times of the same year loaded in bulk.

## What was measured

`./trixel bench compaction`: rain at 1 degree, ingested once in bulk and once hour by hour through the Java client, on three
nodes. Each time is a median, and the two datasets take turns. **The machine was shared, with a load of 80 to 200 on 32 cores**,
so trust the ratios more than the seconds. All runs of a job gave the same bits.

| 40 days, 960 ingests | global scan | bulk's | ratio | point series | bulk's | ratio | stored (bulk: 125 MB) |
|---|---|---|---|---|---|---|---|
| hourly | 0.679 s | 0.083 s | 8.2 | 0.020 s | 0.016 s | 1.30 | 253 MB |
| compacted, 10 batches | 0.131 s | 0.127 s | 1.03 | 0.043 s | 0.041 s | 1.03 | 137 MB |

| a year, 8,760 ingests | global scan | bulk's | ratio | point series | bulk's | ratio | stored (bulk: 1.1 GB) |
|---|---|---|---|---|---|---|---|
| hourly | 10.2 s | 1.43 s | 7.2 | 0.072 s | 0.023 s | 3.10 | 2.3 GB |
| compacted, 92 batches | 2.62 s | 3.98 s | 0.66 | 0.040 s | 0.037 s | 1.08 | 1.4 GB |

Each is a single run. The 0.66 is noise and no gain: the same bulk scan took 1.4 s before and 4.0 s after, as the load rose. The
year's ingests took 224 s, and compacting them 139 s.

Stored bytes are those of the segments, with the dead records that are not yet worth a rewrite. The merged pieces themselves
are exactly as long as a bulk ingest's (`PieceMergerTest`).

## Where to compact

Only the third was built. The others are judged by reasoning.

| option | |
|---|---|
| Each node by itself, behind the same batches | Needs no agreement. But the catalog stays as large, a scan still walks 96 batches for a tile, and repair, splits and rims would each have to take merged pieces apart, since twins would differ. |
| A pending batch in the catalog, which holders fill and prove, as for a split | The first plan. It needs three commands, a batch that is a duty but invisible, an exception in `fully_replicated`, and cancelling when a source is collected. |
| **An ingest whose pieces the holders make** | One command. Leases, sweeping, receipts, the copy rule and a stale tile map are all handled as for any ingest, and all other code sees only ordinary batches. |

The price is that a failed merge is done again from the start, where a pending batch would have kept what was built. A merge is at
most 1 GiB over all its tiles.

## When

Merging after every ingest would write a bucket of 96 hours 48 times. So a bucket is merged once it is quiet, and while it is
busy only when five or more batches of like size can be joined. `TiersTest` plays the policy: 96 ingests a bucket are written
again 1.67 times, 1,152 at most 2.84 times, and 5,760 at most 3.5 times. Those are counts of a model, not of disks, and leave out
the live records that a segment's rewrite copies. The benchmark compacts after the last ingest, and so writes each byte once.

Patches are as long as the format allows, 32 steps, because that is what a bulk ingest makes. Shorter or longer ones were not tried.

## What went wrong

- **The piece index fell off a cliff.** Forty days scanned in 0.7 s, so a year should have taken 6 s. Twelve scans of it did not
  end in twelve minutes, with every scanning thread in RocksDB's `get`. The index had one file of 21 MB. Our reading is that
  its index block had outgrown a shard of the 16 MiB cache, and was read again for every key. It is partitioned now, and a scan takes 10 s.
- A merged swath would have changed what `dataset describe` says after a delete, since a batch's cells are shared equally among its
  units. So each unit of a merged batch keeps its own ingest's cells and times.

## On a quiet machine

One run of `./trixel bench compaction` at `77cf099`, on 32 cores that ran nothing else. The 8,760 ingests took 73 s and compacting them 70 s.
Against the bulk load, the global scan went from 6.02 times to **0.97** (target 1.2), and the point series from 1.93 to 1.04.
