# An hour's ingest in the mix

## The problem

The mix ingests an hour of five global datasets every 5 s, and each hour should take 3 s. On 180 machines of one core it took 13 to 26 s, and 6 to 13 s even without large jobs.
We had blamed [cutting's share of the cores](lanes.md#cuttings-share-of-the-cores), and raising that had gained nothing.

A node now logs the stages of any ingest that takes over 3 s: memory, cells, copies, client, witnesses and catalog.

## The roofline

An hour is 9 million cells and 9 MB of pieces. One warm core cuts it in about a second, and a cold one in three. Then come three round trips between sites, for the copies, the witnesses and the commit, which are 0.35 s.

## What we changed

| cause | evidence | remedy |
|---|---|---|
| On a heap of 2 GiB, each of the five took the node's whole reservation, and kept it until its commit. So they ran in turn, round trips included. | Without any job, 54 to 73% of an ingest's time was the wait for memory. | An ingest that declares its size reserves a sixth, or six bytes a value if that is more. The cutter spools the rest. The Java client declares up to 32 million cells, and not 2. |
| Each piece was a slice of its own in the scheduler, and a scan had the core between any two. | Rain's copies took 1.1 s beside jobs, and 0.4 s alone. | A slice has up to 1 MiB of pieces. They then took 0.47 s beside jobs. |
| One core cut all five, and each hour went to another node, whose code was cold and which had to map the grids and open its sockets. | A node's first hour took 2.7 to 4.6 s without jobs, and its second 1.6 to 2.5 s. On the 180 machines, rain's cells alone took 3.5 to 7.6 s. | Each dataset has a node at each large site, by rendezvous hashing among those that do not vote (`IngestNodes`). |

A dataset's node is only advice. A client goes there if it lists that node, and a node whose memory is taken refuses at once, so many feeds of one dataset spread out again.

## Measurements

One run each. The six nodes were pinned to a core each, at sites 40, 80 and 120 ms apart, and their figures are of the last four hours.

| an hour's ingest beside jobs, s | six nodes | 180 machines |
|---|---|---|
| Before | 4.4 to 5.6 | 13 to 26 |
| The first two remedies | 1.6 to 1.9 | 7 to 13, with [thread priorities](thread-priorities.md) and other work on jobs |
| All three, in a mix begun straight after a restart, with some machines dead | | 16 to 49, from when each hour was due |
| The same, with the compilers first and more work on small jobs: the first minute | | 4 to 45 |
| Its fourth minute | | 2.4 to 8.3, with a median of 3.3 |

**So the target is missed on the 180 machines: narrowly when they are warm, and by far for two minutes after a restart.** The ingests do catch up. In the third run each dataset kept to its node, but two sites had more jobs than their cold code could do. Of the single ingests that took over 3 s,
the medians were 0.9 s for the cells, 4.0 s for the copies, 1.6 s for the witnesses and 0.5 s for the catalog.

On the six nodes, small jobs took the same (median 0.29 s), and large ones scanned 523 million cells a second a core, for 479.

## What is left

On the 180 machines, with the first two remedies, the medians were 0.23 s for a site's holders to store and sync a parcel, 0.34 s for the witnesses, and 0.22 s for the catalog.
So we did not build an acknowledgement at five copies of six, nor witnesses that stop once enough have answered. But both steps wait for the slowest of all nodes, and in the cold mix they
took most of the time. They are the next things to try.
