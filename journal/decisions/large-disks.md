# The index and the scrub of a large disk

## The problem

A node of a full archive has 80 TB in 90 million pieces. Two things that are harmless on a test's disk fail there. A look-up in the index took 100 microseconds and more. And the scrub, at 4 MiB a second, needed 222 days for a pass, and began again at every start.

## The index

RocksDB was limited to 64 open files, which it spreads over the 64 shards of its table cache. Two files in one shard evict each other, and each look-up then opens one again. The limit is gone: the index has about a file for each million pieces.

| 50 million keys in 39 files, processor microseconds a look-up | at random | in runs of 100, as a scan asks |
|---|---|---|
| 64 open files | 185 to 190 | 42 to 44 |
| no limit | 13.6 to 14.5 | 4.7 to 5.3 |

The target is 15 at 100 million keys. We stopped filling at half of that, after seven minutes.

## The scrub

It now reads at 4 MiB a second, or at whatever makes a pass last 20 days if that is more: 46 MB a second for 80 TB. The time spent reading counts towards the pace, where before it came on top.
Every ten minutes it notes in the index which entry of the catalog's log it has reached, and when its passes began. If the index is lost, the pass begins again, which is safe.

It still goes in the catalog's order, and not the disk's. That is nearly the order in which pieces were written, and it also finds pieces that are absent, which a walk through the segments would not.
A restart repeats the ingest that was in hand, which for 10 TB on 180 nodes is two hours.
