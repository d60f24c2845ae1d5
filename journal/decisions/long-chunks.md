# Fewer calls, and a merger that does not drown itself

## The problem

[On one-core machines](../measurements/faults-on-180.md) a quarter of a node's time was the scan, and most of the rest grew with the calls. A chunk of a daily map has 128 tiles, so a call brings a holder two among 60 nodes, and one among 164.
[On 492](../measurements/half-as-much.md), about one node in 80 also stayed overloaded for minutes, and every chunk had a tile there. **Nothing on this page had run on real machines when it was written.**

## Long chunks

The node that admits a `run` may join its chunks in runs of 2, 4 or 8, and the job's record keeps that length (`LongChunks`, from format 10). It doubles the length while all of these hold.

| while | why |
|---|---|
| A chunk has fewer than 8 tiles for each node of a site. | So a daily map gets 1 up to 16 nodes, 4 among 60, and 8 from 65 on. Among 333 a call still brings only three tiles. |
| 16 chunks are left. | Stripes and sites share a lone job by chunks, and its first values wait for a whole one. |
| Three fit in that node's memory for merges. | The main job's usual chunk needs 11.5 MB, so a heap of 2 GiB allows 8. A merger that would need over half of its own takes the usual chunks in turn. |
| The job has 1e9 cells, and 25 for each byte of its result. | Otherwise the work is the mergers'. No small job changes. |

Only whole maps by calendar periods are joined, and none with stages, quantiles or running values. Nor is a job that is submitted, or that its client opens to read single chunks. A Zarr reader of a finished `run` does get the long ones.
A job whose text allows long chunks is never answered before its record is written. An independent check found that two tries could otherwise number its chunks differently, if their estimates differed.
A busy site's window counts a long chunk as all that it stands for, so a job of the mix has one under way where it had two.

Ten one-processor nodes held 128 days at half a degree, in tiles of level 1, so that a call had three tiles. The lengths ran in turn in the same processes, by a switch that is not in the product.
The machine had a load of 150 on 32 cores, so **wall times, of 4 to 8 s at every length, say nothing**. These are the last four rounds of seven, or three for length 2. All 20 results had the same bits.

| length | scan calls | virtual threads, s | all but the compilers, s |
|---|---|---|---|
| 1 | 315 to 355 | 2.39, 2.24, 2.02, 1.79 | 7.7, 7.7, 7.3, 5.9 |
| 2 | 167 to 221 | 1.67, 1.82, 1.28 | 6.1, 6.7, 5.6 |
| 4 | 90 | 1.33, 1.29, 1.22, 1.07 | 5.6, 5.4, 5.2, 4.7 |

So four times the length took 20 to 31% off the nodes' processor time, while they were still warming. A lone job's time to its first and last byte, and the length of 8, were not measured.

With the product's own rule, 20 local nodes gave a job of 3.2e9 cells 17 chunks for 32. It had the bits of the same job submitted, also with a node frozen.
A trial build that doubled every chunk that it could passed 50 schedules of the simulation. The committed simulation is too small to reach long chunks, and so are the end-to-end tests.

**Stripes had to round differently.** Ten years in long chunks leave each stripe about seven. Each gave the other sites two and kept three, so one site would have done 43% of the work. Now each stripe rounds in its own way.

### Not built

- **One call for several chunks,** with the chunks as they were. It needs no format. But a chunk's count of cells comes with its end, and a client that resumes may have only some of a run of them.
- **Preferring a holder that is being called anyway.** By a rough model it saves a quarter to a third of the calls, of any job. It gives up each tile's favourite holder, and so half of the page cache.
- **A length that follows the load.** That would be one more feedback loop.

## The leader

At a site of 20 nodes or more, the catalog's leader tells its site that it leads, by the notice that a warming node uses. It is then asked last for scans, merges, stripes and hedges, and its pings tell clients and other sites so.
Other sites have no copy of that table, so they leave all of such a site's voters out of their gateways. A seat that moves then shifts many gateways, as a new member always did.
Sparing all five voters from large scans, as a site of 100 does, would have cost 8% of a site of 60. On 20 local nodes, the six that we asked each counted one node as asked last. The gain was not measured.

## The merger that drowned

One such node's profile had 60% of its samples on virtual threads, and over half of its scans' samples in calls to other sites. Its pings waited 20 s, but gave up within 0.6 s of their limit. So its virtual threads were on time, and its sockets were not:
their one thread shares the core with 16 carriers. We read it as follows. All holders seem silent, so every call is hedged. A call's tiles have many different twins, so each hedge is many calls, and those are hedged in turn, at other sites. Each open call wakes and pings twice a second.

| change | |
|---|---|
| A scatter has at most 32 hedges under way, and one straggler's more. | In a test with 200 silent holders, at most 32 of their calls are hedged. |
| A node that hears many neighbours late hedges no large job for silence, and batches its retries. | Lateness against the other calls still counts. |
| When 20 are late at once, it gives a ping 40 s and not 20. | Losing half of a large site to silence may cost large jobs and ingests that much. |
| Such a merger that lacks tiles gives the chunk up as overloaded, so that another node gets it. | The one job that failed on 492 machines had waited a minute at a merger that took every holder for dead. An independent reading found that this kept a job for one site from trying the others, so a merger that may not wait is exempt. No test reaches either case. |
| At a site of 20 or more, a scan is looked at every 2 s and not 0.5. | A frozen holder fails the call after 6 s and not 3.5. Small jobs have their timer, and ping for themselves. |
| The lacking tiles are kept apart, and a straggler of many tiles is looked at less often. | They were 5% and 8% of that node's samples. |

None of these adds work when a node is late. We did not have such a node tell its site that it is slow: at a saturated site all would, to all.
**Not done:** a bound on a node's open calls across its merges, and a higher priority for the sockets' threads, which an unprivileged process can give only to threads that it starts early.

## Holders that are up and busy

A tile counted as *lacking* once every holder had failed one call for it, even if they had only been full, out of reach or behind the catalog. That lasted until it was answered.
A holder's signs of progress then no longer counted, so the merge was stopped after 4 s in that holder's line, began again at its end, and failed at the job's timeout.
Now a tile is not lacking while a holder gives signs that has never left it out. One that has may still not put the timeout off, since asking for a lost tile takes effort too.
A wait for a turn at the disk gave no signs either, and now does. Both were found by reading, and have tests in `StalledMergeTest` and `DiskTurnsTest`, so we do not know that they are what failed on the real machines.
