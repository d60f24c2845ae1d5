# Who gets a full link

A link between sites should go to the catalog, jobs, ingests and repair, in that order. At first only repair was paced, by
a configured budget, and the rest shared one socket for each pair of nodes. All figures are from single runs on a 32-core
machine that others were loading heavily (load 50 to 100), so differences of a fifth mean little.

## The emulator hid the problem

It let connections take fair turns, so a bulk transfer delayed no other socket. Most routers have one queue, which TCP
fills. `--wan-queue-ms` now lets senders run that far ahead of the link, and every packet waits behind them. It is still
kinder than a real link: it loses nothing, and has no slow start. None of this has run on real links yet.

## Options

| option | verdict |
|---|---|
| A configured budget for every class | Needs the capacity, and a site's nodes must agree on shares: a fixed share gives a lone ingest a sixtieth of the link. Kept only as repair's ceiling. |
| Marking packets for the routers | Needs every network between the sites to honour the marks. Not built. |
| Sockets for each class, alone | Enough under fair queueing; no help with one queue. Built as a part of the next. |
| **Giving way to delay**, as LEDBAT does | Every node sees the same queue, so nodes need no word from each other. Each class backs off at a shorter queue than the one above. |

A parcel is 4 MiB, a third of a second at 100 Mbit/s, so messages cross in slices of about 4 ms.

## On a local cluster

`java -cp .build/*/trixel.jar org.trixel.bench.links.LinkBenchmark DIR MBIT QUEUE_MS`: 15 nodes, sites 40, 80 and 120 ms
apart, `repair_mbit` at its default of 400. Two clients ingest at one site without pause. Snapshots are `submit`s at all
three sites, and the job has some of its tiles scanned across the busy link. Each cell is before (795c141) → after (694ef5e).

| | 100 Mbit/s, 200 ms queue | 100 Mbit/s, fair turns | 1000 Mbit/s, 200 ms queue |
|---|---|---|---|
| Snapshot, idle, p50/p90 ms | 180/252 → 141/240 | 205/263 → 134/196 | 126/200 → 112/165 |
| beside the ingest | **283/567 → 125/237** | 143/272 → 119/172 | 143/261 → 144/221 |
| beside the ingest and a site's refill | **107/534 → 115/228** | 118/181 → 111/171 | 136/252 → 143/230 |
| Job, idle, p50/p90 ms | 202/224 → 132/146 | 192/203 → 181/194 | 154/211 → 186/217 |
| beside the ingest | **478/746 → 138/220** | 197/223 → 187/219 | 212/313 → 231/289 |
| Bulk ingest alone, Mbit/s | 86 → 76 | 78 → 83 | 360 → 304 |
| beside the refill | 56 → 61 | 58 → 57 | 401 → 248 |
| One hour (3 MB) ingested alone, p50 ms | 1229 → 1208 | 1006 → 724 | 750 → 434 |
| Refill alone, its first 7 s, Mbit/s a link | 100 → 80 | 95 → 70 | 384 → 134 |

- The catalog's leader is at another site from run to run, which moves the idle times. Compare within a run: with one
  queue the ingest more than doubled the job's time and the snapshots' p90, and now adds little.
- Beside a refill an ingest kept 65% of its speed, and now keeps 80%. Under fair turns nothing changed, since no queue shows.
- **The price** is up to a sixth of a lone bulk ingest's speed, and a refill that is slow to start. At 1000 Mbit/s the
  machine was full before the link was, so there the scheme only costs.
- **Machines that are starved of CPU look like a full link.** A later run at 1000 Mbit/s (load up to 168), in which even idle snapshots took
  216 ms, gave the ingest 141 Mbit/s and the refill 31. That run also tried keeping a class's quick start while it is idle,
  which showed no gain and was dropped. The next section answers this.

## Starved machines (6e256b7)

A node now pings itself, through the same threads as any ping, and says in its answers how long that takes of late (`Lag`).
A sender takes three quarters of the two ends' mean lag off each round trip. The kernel's own round trips would be cleaner,
but end at any proxy, our emulator too, and were not built.

In `LinkTest`'s model, with each ping waiting 40 ms on average for threads; the ranges are over its five links:

| lag taken off | repair's share, alone | an ingest's | queue under it, p50 / p99 ms |
|---|---|---|---|
| none, as before | 0 to 3% | 1 to 53% | 0 / 2 at most |
| all, and off an overdue ping too | 89 to 97% | 93 to 97% | 40 to 53 / 145 to 246 |
| all | 91 to 96% | 94 to 97% | 37 to 53 / 128 to 188 |
| **three quarters** | 75 to 93% | 93 to 97% | 31 to 36 / 108 to 167 |
| (machines not starved) | 92 to 94% | 93 to 98% | 12 to 26 / 50 to 67 |

The price is that longer queue, and the pings. We had hoped for a p99 of 115 ms; the test's limits for this case were set after measuring.

**On real processes the gain is not shown.** `LinkBenchmark` at 1000 Mbit/s ran three times each way, in turn, on builds that
also differ in other things, at loads of 135 to 390. Its figures follow the load, which the idle time of one hour's ingest shows:

| | before | after | before | after | before | after |
|---|---|---|---|---|---|---|
| One hour, idle, p50 ms | 1577 | 1945 | 646 | 1593 | 1015 | 380 |
| Refill, Mbit/s a link | 45 | 76 | 46 | 115 | 193 | 299 |
| Bulk ingest, Mbit/s | 172 | 103 | 235 | 145 | 284 | 367 |

The refill was faster in each pair, even where the machine was slower; the bulk ingest was slower in two. It needs a run on machines of its own.

## What failed

These are from the model in `LinkTest`, which has the real controller and a link of its own.

- **A plain rate**, cut when the queue was long, used 67 to 80% of the link, and five nodes that started together on
  100 Mbit/s built a queue of over 20 s. The cut comes a round trip late, and the round trip is what grows. Now the rate
  falls as soon as a ping is overdue, as a window does: over 90% used, with a queue of 62 ms at p99 under ingests.
- **Believing each ping.** The guess was that the first answer of three nodes would be clean. On the busy machine a refill
  got 19 Mbit/s of 1000. With pings late by 10 ms on average, the model's repair got at most 3% of the link when one
  long ping was believed, 19% with two in a row, 50 to 94% with three and 74 to 93% with four. Four it is, at the cost
  of longer queues while a sender starts.
- **An equal step for all senders** was too small to even out shares on a fast link: one node of five got next to nothing.
  The step now grows with the rate's square root.

## A site's refill

Each piece should cross once. It did when a site's nodes started together (1.00 times the data). But a node fetches for a
twin that has not started, and the twin then fetched the same pieces: 1.28 times the data, with two nodes started before
the other three. A node now tells its twin that a piece is on its way, and `faults/test_repair.py` allows 1.1.
