# The mix and its tail

All figures are from 15 one-core VMs of 4 GiB, five a site, 40, 80 and 120 ms apart on links of 1 Gbit/s, with a driver that is near
every site. They held 56 days with 8 of swaths, 3.3 GB a node, so every job had the [mix's](../../testing/bench/README.md) full size for 15 cores.
VM speeds vary up to twofold. Each figure is one run. At 1.7 small jobs a second, **a p99 of under 100 jobs is simply the slowest**.

```
./trixel bench load --days 56 --swath-days 8
./trixel bench tail --days 56 --swath-days 8 --cores 15 --warm-up 150s --settle 15s --duration 40s
```

At `935db20`, with 150 large jobs in flight (450 in `triple`):

| phase | small jobs | p50 s | p99 s | target | slowest s | large jobs an hour | M cells/s a core (target: 200) | catalog write p50, p99 s |
|---|---|---|---|---|---|---|---|---|
| idle | 59 | 0.13 | **0.88** | 0.5, **missed** | 0.88 | | | 0.11, 0.15 |
| mix | 117 | 0.16 | 1.02 | 2 | 1.55 | 21,195 | 817 | 0.13, 0.31 |
| [beyond memory](#beyond-memory), by `bench mix` for 130 s | 226 | 0.17 | 0.92 | 2 | 1.31 | 22,098 | 744 | |
| triple | 184 | 0.17 | 0.98 | | 1.02 | 20,070 | 742 | 0.13, 0.25 |
| one site | 69 | 0.20 | 1.47 | | 1.47 | 23,400 | 768 | 0.13, 0.28 |
| flood | 61 | 0.19 | 0.98 | | 0.98 | 17,280 | 712, without the flood's | 0.13, 0.30 |

Every checked answer was exact, the spilled ones too. No node's resident memory passed 1.8 GiB, mapped files aside. The idle miss is one
`nearest` job of 54 million cells; the next slowest took 0.36 s. In the plain mix the rain and cloud fitted in the page cache, but not all else.

The flood failed that run: 101 of its jobs were told `CATALOG_UNAVAILABLE` and not `OVERLOADED`, because a client's last try left the catalog no time.
With that mended in the client (`e91dc20`), 3,892 refusals were all clear, and nothing failed.

## What made the slowest jobs slow

| state | nodes up for | small jobs | p50 s | p99 s | slowest s | M cells/s a core |
|---|---|---|---|---|---|---|
| `25f8967`, at the start | 5 min, 1.5 of them in the mix | 213 | 0.26 | 4.79 | 7.27 | 398 |
| faster grid scans | 2 min of the mix | 84 | 0.33 | 3.63 | 3.63 | 511 |
| faster swath scans | 2 min of the mix | 84 | 0.28 | 2.75 | 2.75 | 606 |
| heavy small jobs spread | 2 min | 91 | 0.24 | 2.58 | 2.58 | 562 |
| `d619e37` | 7 min | 150 | 0.25 | 1.02 | 1.54 | 801 |

We expected queueing, and found computing. At the start 12 of the 14 slowest were swath jobs, and such jobs were slow on an idle
federation too: 94 million cells at 100 ns are two seconds of a site's five cores, whatever the scheduler does.

**Spreading** (`job/Spread`). Small jobs overtake large ones at every site, so a heavy one can have all 15 cores for one more round trip.
The same `nearest` job of 94 million cells, in the mix, took 2.75 s before and 1.09 s after, and sent 0.7 MB between sites. (Scans changed
between those runs too. An idle one of 54 million on nodes just restarted gained nothing: 1.66 and 1.63 s.) The price is those bytes, and that
such a job meets a frozen node three times as often. Its cost is guessed from its cells and joins. Racing the tiles that are left after 0.3 s would need
no guess, but a partial that overlaps another is rejected whole, so much would be done twice. That was not built. Sites of 60 cores will hardly ever spread a job.

**Warming up** is what is left. One core needs over five minutes to compile a node: 80 s after a start the vector loops were still being
rehearsed, and after two minutes the compiler had 12 to 15% of the core. A node that was restarted under the mix made three small jobs take 3 to 6.8 s in its first 16 s.
Even warm, scans have under half of a busy core. In earlier profiles the collector had an eighth, and gRPC and the virtual threads a fifth.

## Beyond memory

1,450 MB of each VM was taken by a file in memory, which left 0.5 to 1.1 GB of page cache, and its disk was capped at 125 MiB/s. The same jobs
ran six times in turn on the same processes, 35 s each, with parts switched off. Heaps grew from 1.5 to 1.85 GB meanwhile and compaction ran, so later rows had it harder.

| in order | M cells/s a core | MB/s read, mean of nodes | slowest of 43 small jobs |
|---|---|---|---|
| all on | 564 | 64 | 1.63 s |
| **all off, as before** | **144** | 127, the cap | 3.14 s |
| without shared reads | 479 | 102 | 1.72 s |
| without favourites and backlogs | 510 | 81 | 1.45 s |
| without lending the core | 570 | 96 | 0.90 s |
| all on | 559 | 103 | 1.22 s |

- **Reading only what is needed** (`storage/disk/PageRequests`) is most of the gain. These machines read ahead by up to 8 MB, a piece is
  about half a megabyte, and its neighbours in the file are other trixels'. A scan now asks for each half megabyte of a piece as it comes to it. Our first try fetched
  those parts by ordinary reads, which set off more read-ahead: on one shared machine it read 2 GB/s for 0.2 G cells/s, and was 2.5 times slower than doing nothing.
  The price: a lone cold scan with plenty of memory no longer finds its next pieces read ahead. That was not timed.
- **Shared reads** (`scan/FreshReads`) gave 17%, and 13 to 46% fewer bytes were read for each cell. A scan's next trixel is the one for
  which another last waited. No scan waits for another or attaches to it, so shares, cancelling and partials are as they were, and with data in memory nothing changes.
  Jobs cover different days and go at different speeds, so a true convoy would hold the short ones back. That was not built.
- **Favourites and backlogs** (`net/Backlogs`) gave 10%. We meant each tile to be cached by one twin only, but reads did not fall, so the gain is more likely that slow nodes get less.
- **Lending the core** during a read (`fefa506`, removed in `f3d324c`) gained nothing: other threads fill a core anyway, and a capped disk is no faster for a deeper queue.

`bench tail` imitates a small cache on one machine by dropping a node's pages. In two of some ten trial runs that had no effect, for no reason that we found, so look at its `DISK MB/S`.

## Faults

Under the mix, each once. The figure is the slowest small job of the 30 s that followed, of about 50. No job failed, and no checked answer was wrong.

| fault | `d619e37`, nodes just started | `935db20` |
|---|---|---|
| The catalog's leader freezes | 3.4 s | 3.4 s |
| Another node freezes | | under 1.5 s |
| The leader is killed | | 2.8 s |
| Another node is killed | 2.7 s | under 1.5 s |
| A killed node starts again | 6.8 s | 6.2 s |
| A site is deaf for 25 s, twice | 9.3 s, 9.0 s | |

The target is 10 s, and [earlier runs](real-machines.md) had 7 to 19 s, mostly from slow scans. A client at a deaf site waits 4 s before it goes elsewhere.

**The stall with a deaf site** came back at first: with one of the three sites deaf, every job waited for the whole 26 s. With the fix to
[elections](../decisions/catalog.md) in `2e51c62` it did not, in two tries. The same run left five voters that [never caught up](../decisions/catalog.md#a-site-that-never-caught-up).

## Not done

- Sites of 60 nodes, and more than one run of each figure.
- Sparing a node that is still compiling: it gets its full part of small jobs at once.
- Keeping the catalog's leader at the best-connected site. A write took 0.10 to 0.12 s with it there, and 0.18 s at the farthest.
