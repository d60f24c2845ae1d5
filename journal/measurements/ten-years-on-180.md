# Ten years on 180 machines

[A later run](what-waits-on-180.md) found that a fault of the benchmark spoiled the loads and the mix below.

## The questions

They were written before the run. One machine of 32 cores cannot answer them, since 180 nodes would share its cores, its disk and its memory.

1. Do three atomic ingests, one from each site, load ten years of rain and its mask in 20 minutes over links of 1 Gbit/s? If not, is the limit
   the client, the lanes, the links or the catalog?
2. Does the main job on all of it, with cold page caches, end in 15 s? If not, which of disk, processor, links and client is the limit?
3. Does a point's ten years take under 1 s, cold?
4. Does the mix, begun straight after a restart, give a small-job p99 under 1 s and 12,000 large jobs an hour, with no failure?
5. What do founding and an idle node cost at this size?

[The steps](../../testing/bench/many-machines.md) are scripted.

## The machines

There were 3 sites of 60 virtual machines with one core and 4 GiB, and an 8-core driver at each. Sites were 40, 80 and 120 ms apart, on links of 1 Gbit/s.
The machines' own tunnels took 15 to 30% of a busy core, and their speeds differ up to twofold. A driver's link within its site was not capped.
**Seven machines were lost during the 95 minutes**, for a cause that we do not know: no node had over 2 GB of its own memory, but the page caches were full.
Two were replaced, so the last runs had 175 nodes. Each figure is one run. Every answer that was checked was exact.

## Loading

| commit | what ran | rain, s | mask, s |
|---|---|---|---|
| `894ca656` | Three sites at once, with 16 lanes each | 1,250 and 1,325; the third was stopped after 2,200 | 570 and 480 |
| `da13cf3c` | The third site alone, with up to 55 lanes, and with 4 or 5 nodes down | 979 | 105 |

So a third loads in 18 minutes, but **three at once have not been shown to load in 20**. One copy takes 253 and 18.6 GB. Founding took 47 s, and an idle node used 1.4% of a core.

- **Busy nodes called their neighbours dead**, 6,300 times in four minutes, which caused resent parcels and hinted copies. The accuser's socket thread was starved, by the scanners'
  warm-up among other things. Both were mended before the second load.
- **Sixteen lanes were too few.** A lane moved 3.5 to 6 MB/s while its node was a third busy, and a part of the mask spent 15 of its 22 s waiting. With 55 lanes the client sent 150 MB/s.
- **Two machines were lost while the third site still loaded.** They shared tiles, so at its end that ingest began to send its earlier parts again. This stands: a load whose parts
  cannot be repaired by the nodes may never end on machines that fail this often.
- A small ingest failed with `OVERLOADED`, since a part held its node's only large reservation of memory. Parts now have a pool of their own.
- The scrub reads 4 MiB/s on every node throughout, which is as much as the load writes.

## The main job

| commit | data | seconds, in order |
|---|---|---|
| `894ca656` | A third | 21.6 (cold), 8.3, 7.1 |
| `894ca656` | Two thirds, to a NetCDF file | 17.4, 17.0, 15.6 (cold) |
| `da13cf3c` | Ten years, a minute after the load | 43.6 (cold), 39.1, 25.7; then 25.8 to a file |
| `5663a374` | Ten years, five minutes after a restart | 45.5, 31.1, 26.5, 23.0; then **29.6 to a file, cold** |

The target of 15 s is missed twofold. The last run read 266 GB, sent 730 MB between sites (3.1 bytes a group), and retried 1,180 tasks.

**Nothing was saturated.** The median node used 28% of its core, and its machine 47%; the busiest machine used 71%. The client used 1.7 of its 8 cores. Of a node's time the scan had 42%,
the compiler 15%, asking for pages 9% and the network 7%. So the processors would allow about 14 s, and the rest is waiting. Raising the chunks under way from 180 to 330, the one change to that path
between the last two rows, **gained nothing that we can see**. The retries (110 to 280 a job before it, on two thirds of the data) and the slowest machines are the next suspects. A warm-up on
made-up cells leaves the first job twice as slow as the fourth.

A point's ten years under the mask took 0.54 to 1.06 s at five places. The page caches were not dropped first, and held at most a quarter of the data.

## The mix

It ran at `da13cf3c`, on warm nodes. The first try, with ingests, had not ended 140 s after its two minutes were over. We stopped it, which lost its log. Catalog writes timed out during it.
The second had no ingests, 20 s of warm-up and 40 s of timing. Nothing failed in it.

| | jobs | p50 s | p99 s |
|---|---|---|---|
| All small jobs (target: p99 under 1 s) | 803 | 2.4 | **41** |
| Regional maps | 396 | 1.0 | 21 |
| Series over the ten years | 187 | 12.6 | 47 |
| Swath jobs | 220 | 3.6 | about 40 |

Large jobs scanned 106 million cells a second for each core (target: 400), which is 3,200 an hour. The median machine was 80% busy, and its node 50%.
This is worse than the 6.4 s and 205 million of [the run on 240 days](mix.md), which fitted in memory. Our guess is the series: each opens 913 buckets on every node of its site, reads the 2,048
cells of a patch to use a few, and five arrive a second. A run without them would tell.

## Restarting every node at once

This was done twice, with 7 and 9 GB a node. The catalog answered after 80 to 110 s, and all nodes had caught up after about five minutes. Each node dials its whole site and the voters with cold code, the
handshakes miss `EagerChannel`'s 12 s, and they begin again. After that, 130 nodes stayed "catching up" for minutes. The one that we looked at, near the end, was idle, and we did not find what they waited for.

Once, `status` showed seven live nodes as down, those listed after a dead one. We suspect the tree that it asks through. Nodes also still warn of each failed connection to a dead machine.

## Not run

The mix through faults or straight after a restart, a loss of power, skew, the Python client, and 1,000 machines.
