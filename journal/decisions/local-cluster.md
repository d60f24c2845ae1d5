# A federation on one machine

All figures are from single runs on a 32-core machine that others were loading heavily.

## Slow links

Tests and benchmarks need delay and a cap between sites, for all traffic, Ratis's too.

| option | verdict |
|---|---|
| `tc netem` | The most faithful, but needs root and Linux. Not built. |
| Delays inside the nodes | Test code in the product, twice over since Ratis has its own gRPC, and a cap cannot be shared between processes. Not built. |
| A relay, with other addresses in each site's configuration | Ratis replicates its peers' addresses, so they must be the same everywhere. Not built. |
| **A relay, reached by name** | Members have host names, and each site's JVMs get a hosts file that sends other sites' names to the relay. |

Nodes know nothing of it, and its byte counts are a check on theirs. A test stops the relay and sees every site cut off.
With 80 ms asked for, and four connections sending as fast as they could beside one that pinged:

| cap, Mbit/s | carried | round trip, idle | round trip, busy |
|---|---|---|---|
| 20 | 20.0 | 82.0 ms | 84.3 ms |
| 200 | 199.9 | 81.1 ms | 84.0 ms |
| 1000 | 1000.1 | 81.0 ms | 82.2 ms |
| none | 6641 | 81.0 ms | 80.8 ms |

Connections take turns of about a millisecond, like a router with fair queueing. A real link with one deep queue would
delay heartbeats more under load; `--wan-queue-ms` [models that](link-priority.md).

## Fifteen JVMs

Heaps of 1 GiB. The work was an ingest of 100 million cells, three small jobs, and one job with 100 million groups.
Memory is the sum of proportional set sizes, and CPU time is the nodes' from their start.

| collector, first heap | load | idle | after the work | CPU | large job |
|---|---|---|---|---|---|
| serial, 0.5% of memory (640 MiB) | 138 | 4.9 GiB | 6.9 GiB | 178 s | 11.3 s |
| serial, 64 MiB | 132 | 4.0 GiB | 9.7 GiB | 208 s | 10.2 s |
| **parallel, 64 MiB** | 97 | 4.1 GiB | 6.9 GiB | 190 s | 8.3 s |
| G1, 64 MiB | 79 | 4.2 GiB | 6.4 GiB | 235 s | 8.1 s |

The guess was that the serial collector with a small first heap would use the least memory;
it used the most. (Serial landed first, in 577af7d.) The load fell from row to row, so the wall times say little. Parallel costs less CPU than G1, which is
what a laptop lacks. A node that has a machine to itself (`./trixel node`) keeps G1, for its shorter pauses.

## Ports and processes

Asking the kernel for a free port is not enough: it may give the same one to a cluster that starts at the same moment, or
give a stopped node's port to an outgoing connection. Ports come in turn from a counter in the temporary folder, and lie
below the ephemeral range. A process is recognised by a marker on its command line, not by its pid alone: a stranger may
have been given that pid, and a killed node stays a zombie where nothing reaps it.
