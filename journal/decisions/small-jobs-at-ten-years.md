# Small jobs beside large ones, at ten years

## The problem

In [the first mix on ten years](../measurements/ten-years-on-180.md), small jobs had a p99 of 41 s, and series a p50 of 12.6 s. We guessed that series were too costly, since each opens 913 buckets
and reads 2,048 cells to use a few. **That guess was wrong.** A series asks every node of its site, so it is as slow as the worst of sixty, and a few nodes were buried under large jobs' calls.

## The budget

| for each job | tiles | read | calls | processor time |
|---|---|---|---|---|
| A series | 913 or a few times that | 70 to 300 MB | 60 | 0.5 ms a tile warm and 1.3 ms cold here, and about 5 ms on the real machines |
| A regional map | up to some dozens | about 10 MB | up to some dozens | not measured apart |
| A swath job | up to some hundreds | about 20 MB | up to 60 | all together, 2% of a real node |

A node gets 25 tiles of series a second. That is 3% of a core here, and about an eighth of a real node's time. Its 15 tiles of one series should take under 0.1 s.
With no large jobs, the real machines gave small jobs a p50 of 0.25 s and a p99 of 0.9 s. Decoding the driver's patch is about a tenth of a series' cost, so smaller blocks would not have paid, and the format stayed.

## The stand-in

Eight nodes, each on one core, stood for a site. They held 120 days of an eighth of the globe, and ten and two years of two regions, all at a tenth of a degree. Chunks were cut to one bucket, so that
a daily map asked each node for two tiles, as it does among sixty. There were 48 large jobs, and series of 488 days gave each node its real 15 tiles at the real rate.
It has equal nodes, no links and no ingests, and so it never showed the real tail: its series took 0.1 to 0.2 s before any change. What follows was found mostly in the real machines' thread dumps, and in a log of where each slow job waited.

## What we changed

| what we saw | change | its own gain |
|---|---|---|
| Each daily map kept 16 to 96 chunks under way, so up to 1,000 scans waited at a slow node. Their signs of progress, sockets and timers took a third of its core. | `ChunkWindow`: the jobs of a busy site divide one chunk for each core, and get stripes only for very large results. | With three chunks a core: retried tasks fell from 236 to 15 in 25 s, and writes from 532 to 349 a second for each node. That run also scanned 17% fewer cells for its processor time, on a machine whose load had risen. |
| A fast node's short queue made a full site look idle. | `LargeJobCensus` counts the jobs that keep coming by. | Not measured alone. |
| Fifty jobs that began together each found the site idle. The window alone left 600 scans at one node. | A node refuses a stripe that no longer pays. | 247 were refused in the next real run. |
| Even then, 14 nodes had 150 to 400 scans waiting for minutes, while the median had 6. A merger learnt of a slow holder only after waiting for it, and had forgotten by its next chunk. | Each reply says how many scans the holder has, and ten count as one tile against it. | Not measured alone. |
| 267 of 341 series had a hedged scan, and then took a tally of the whole site, which waited up to 4 s for the node that had been overtaken. | An overtaken call names its gap. A job that stayed at its site waits 150 ms for it, so its `within_site` bytes may lack a straggler's last reply. | Not measured alone. Before the bound, tallies had a mean of 1.2 s. |
| On one core, a large job took a turn of 2 ms or more between each two tiles of a small one. | The core waits up to 4 ms for the next tile. | Not measured alone. |
| Scans had a low priority, and got 2 to 4% of a node whose sockets or Raft were busy. | Small jobs' slices have threads of the ordinary priority. | Not measured alone. |
| Forty large scans each read 6 MiB ahead, and a small job's headers waited behind that one by one. | Large scans yield the disk, and read no blocks ahead where many take turns. A scan asks for all its headers at once. | See below. |
| Testing bounds took 2.2% of a real node. | `BoundsFilter` remembers the narrowest bounds that have passed. | At most that. |
| Each scan on one core started a thread for its only lane. | It runs on the call's thread. | Not measured alone. |

## All together

Old and new ran in turn on the stand-in, on another machine, with a page cache of three tenths of the data. Each run had 35 s of warm-up and 28 s of timing, so the compilers were still at work, and that machine's host was busy too.
These runs did not check their answers; the tests do.

| each run | before | after |
|---|---|---|
| Series of 488 days, p50, ms | 270, 192, 184 | 132, 87, 198 |
| The slowest of 54 or 55, ms | 808, 442, 500 | 677, 271, 496 |
| The slowest of 7 swath jobs, ms | 1,071, 579, 533 | 323, 240, 615 |
| Regional maps, p50, ms | 141, 75, 78 | 121, 93, 122 |
| The slower of two whole ten-year series, on these eight nodes, ms | 1,141, 1,459, 1,268 | 1,926, 784, 1,615 |
| Large jobs, million cells for a second of processor time | 248, 398, 382 | 384, 613, 285 |
| Lone daily maps, likewise | 623, 621, 444 | 499, 802, 508 |

The medians of series and swath jobs fell, though their ranges overlap. For the rest, no change is shown either way.

**Two of the changes are not in the product:** holders' reports of their queues, and the bound of 150 ms on a tally. The runs above had them. With them no simulated schedule broke a promise,
but the twelve schedules of wide sites no longer reached every kind of forwarded call that their test requires.

## What did not pay

- **The disk was a second wrong guess.** With a simulated disk of 100 MB/s, the stand-in's series had a p50 of 0.56 s and a slowest of 1.7 s, which looked like the cause. But the real disks give 1.1 GB/s and were 3% busy.
  The change stays for slower disks. Its one run on the simulated disk was worse (0.56 and 4.6 s), at a load average of 120 on 32 cores, so that it gains is not shown.
- **The compilers** take 14 to 23% of a real node for many minutes. Two nodes ran each of these, side by side for three minutes:

  | | the optimising compiler, s | virtual threads and sockets in the last 45 s, s |
  |---|---|---|
  | As it was | 25, 26 | 12.2, 11.9 |
  | `MaxInlineLevel=5`, `InlineSmallCode=600`, `FreqInlineSize=100` | 14, 15 | 12.7, 13.1 |
  | gRPC, Ratis, streams and the node's own classes never optimised | 14, 17 | 14.6, 15.3 |

  Both win some seconds once, and lose for as long as the node runs. Neither was taken here.
- **Keeping the catalog's searches across versions** would save 2% of a node, since each commit makes them all stale. It would be the view's first cache that needs invalidating, so it was not built.
- **Larger chunks** would give a call more than two tiles, which is the root of the cost of calls. They change the numbering of chunks and the lone job's pipeline, and were not tried.
