# Sockets and Raft before scans

## The problem

The `CpuScheduler` divides a core among scans, but the kernel divides it among threads, equally. On a machine of one core, the one thread that serves all outgoing sockets competes with a scan,
two compilers and the vector loops' warm-up. [On 180 such machines](../measurements/ten-years-on-180.md) handshakes missed their limit of 12 s, and catalog writes timed out.
[An earlier page](starved-catalog.md) rejected priorities, since raising one needs root, and a lowered one is inherited.

## What we chose

The scheduler's threads have Java's lowest priority. On Linux the launcher has the JVM turn that, and the compilers' priority, into a nice value of 5, which is a third of the usual weight.
That needs no root. Nodes of a local cluster do not get it, since they share their machine with other programs.

Inheritance remains: a carrier of virtual threads that a scan happens to start keeps the low priority. It then stands beside scans as every carrier did before.

## Measurements

Six nodes, each pinned to one core of a busy machine, ran the mix from their start, and an hour's ingest every 5 s. The figures are of the second 40 s, one run each.

| nice value of scans and compilers | small jobs' p50 and slowest of 25, s | million cells/s a core | holders store a parcel: mean and slowest, ms | the first two hours' ingests, s |
|---|---|---|---|---|
| 0 | 0.29, 1.9 | 523 | 43, 188 | 8.3, 9.1 |
| 10 | 0.26, 1.4 | 577 | 23, 109 | 15.3, 9.6 |

So calls between nodes take half as long, at no cost to large jobs that we can see, but the coldest seconds are slower. We took 5 as the mean, and did not time it in this way.

Leaving the compilers at 0, with scans at 5, showed no clear difference in the first 55 s: 151 million cells/s for 107, and 20 s for 19 for the slowest small job. Other programs disturbed both runs.

## The cost

Work on virtual threads now goes before scans, and some of that is heavy, such as asking for a tile's pages. On the 180 machines, the catalog's leader was so busy with calls that its scans got 2% of its core.
The catalog held, but jobs waited for that node.

**Lowering the compilers was a mistake**, which six nodes did not show. On the 180 machines, in a mix begun straight after a restart, a voter's compiler got 3% of the core, and the voter was still interpreted after seven minutes.

Each site then ran such a mix with another setting. These are the small jobs from 60 to 180 s, in one run. The sites differed in their machines, and only the first had no dead node.

| the compilers' nice value, against that of sockets and Raft | p50, s | p99, s |
|---|---|---|
| 10 lower | 1.4 | 8 |
| 5 lower | 3.4 | 48 |
| The same | 2.0 | 33 |

So on one or two cores the launcher now gives the compilers 0, ordinary threads 10, and scans 15. With more cores, compilers and scans keep their 5.
