# Long tiles: where to start from

One tile size, level 2 by 4 days, does not suit long, coarse series. A century of monthly 2° fields makes 169,000 pieces of half a kilobyte, which take four times their compressed files.
Its anomalies take 24 s, where xarray takes 0.7. With a whole federation on larger tiles, the same code took 0.83 of the files and 1.1 s. The aim is to give each dataset a size of its own.

The track's folders are `core/model` (`tile`), the catalog's `placement` and `state`, and the node's `ingest`, `maintenance`, `data` and `query`.
**The three sizes are built.** [Their page](long-tiles.md) says how, where that left this plan, and what real nodes measured. This note keeps the prototype's measurements (`prototypes/long-tiles` at commit 160efc06), and ends with what is left.

## Decisions

1. **Three sizes, not five:** the base, level 0 by 64 days, and level 0 by 1,024 days. Long tiles split only in space.
2. **Scan by the longest tiles that the job reads,** and gather into them what the smaller tiles own. The first design took the finest and cut the long pieces, which was 1.5 to 7 times as slow as today.
3. **Stay at the base tiles only where their dataset is the heavier side.** A long partner is then handed over uncut. Only a long *driver* is ever cut.
4. **What is kept is pages, in `SitePieces`,** for long, base and placed timeless tiles alike. No cut copy is stored, so nothing new is swept or repaired.

## How it was measured

The prototype uses release 0.3.0's cutter, pieces, `PieceSplitter`, `ChunkScan` and `ChunkMerge`, in one thread, with pieces in memory. The fields are synthetic and global: smooth, with noise and missing land.
Long pieces have differences, and base pieces do not. Times are processor time, as medians of three or five rounds with the rivals in turn, **on 32 cores under a load of about 130.** Trust no difference under 25%.

**No node ran, so no time includes the network, the catalog or a scan's request.** That flatters today's many small tiles, and also every first join. Bytes are the distinct 16 KiB pages that
scans really read, summed over the nodes that lack the piece, in a model of one site with two holders a tile. A repeat would move none, if they fit the cache. No swath, point grid, split tile or stage was tried.

## Joins of two sizes

The job is a 2° map of the mean difference, joined by `cell`. *Fine* is 6-hourly 0.5° over 64 days (122 MB), and *old* is daily 2° over 256 days (12 MB); both have base tiles.
*Daily* is 1.5° by 64 days (2.6 MB for each 64). *Monthly* is 2° by 16,384 days. The mask is 0.25°, and counted as placed. Each pair is the first join, then a repeat, over the same with base tiles alone.

| driver, partner | today, ms | cut as it is read | cuts stored | driver's tiles, partner uncut | partner's tiles, driver gathered |
|---|---|---|---|---|---|
| daily, old | 381 | 4.4; 4.5 | 4.8; 0.9 | **0.5; 0.6** | |
| old, daily | 437 | 7.4; 6.8 | 4.5; 1.0 | 2.3; 3.3 | **0.5; 0.5** |
| old, monthly | 301 | | | 3.0; 3.1 | **0.4; 0.4** |
| daily, monthly | 399 | | | 0.2; 0.2 | **0.2; 0.2** |
| daily, mask | 718 | 2.8; 3.1 | 3.0; 0.8 | **0.3; 0.3** | |
| fine, daily | 576 | 2.2; 2.3 | 1.7; 0.9 | **1.3; 1.4** | 0.9; 0.9 |
| fine, monthly | 548 | 1.5; 1.5 | 1.4; 0.8 | **1.2; 1.1** | |
| daily, fine | 162 | **3.4; 3.9** | 3.4; 1.1 | 0.8; 1.0 | |

Bold is what decisions 2 and 3 choose on a small site. A row's columns come from up to three runs, each with its own control.

| MB moved by the first join, on 5; 60 nodes | today | scanned by base tiles | scanned by long tiles |
|---|---|---|---|
| daily, old | 0 | 30; 458 | 19; 32 |
| old, daily | 0 | 30; 458 | 7; 11 |
| daily, mask | 1; 15 | 32; 473 | 1; 4 |
| fine, daily | 0 | 8; 115 | 72; 113 |
| fine, monthly | 20; 85 | 3; 61 | |
| daily, fine | 0 | 8; 111 | 97; 155 |

**Every road gave today's bits,** and its counts of scanned and unmatched cells. So did the two uncut roads for `nearest` and `radius`, at 200 km and a day.
Gathering too few neighbours on purpose changed the bits of `radius`, but not of `nearest`, so test with `radius`.

- **A wrong guess:** the lighter side is not always the cheaper to move. A long tile covers 256 base tiles, so nearly every node of a site fetches it. Gathering moves a base piece about once.
  Compare the base side's bytes with the long side's **times the nodes that would read it.** A mask should never choose the tiling, unless `HeavyPartners` finds it heavy.
- A base tile opens a block of up to 32 steps to use four. With differences it expands the block each time: without them, *fine, daily* uncut took 1.05 of today, and *old, daily* 1.3 to 1.6.
- Stored cuts are about as quick as today on a repeat, and small (4.5 MB for *fine, daily*). They lose on the first join, and would be a second mechanism.

**The aim is that no repeat is slower than today, and no first join twice as slow. As chosen, *fine, daily* and *daily, fine* miss it, and *fine, monthly* is within the noise.** Gathering meets it in processor time where it was tried, but moves the heavy side.
So first time gathering on real nodes: if 100 MB a site costs little beside the scan, widen its use. Then try a cache of opened blocks, and format 5, where any step is found by arithmetic.
If those fail, keep cut *blocks* in the same cache as pages.

## Sizes

Each pair is the MB of one copy, then the milliseconds of a mean map. Differences alone save 21 to 22% of the daily and monthly series, so they are most of the finer grids' gain in bytes.

| series | base | level 1, 16 d | level 0, 64 d | 256 d | 1,024 d | 16,384 d |
|---|---|---|---|---|---|---|
| Monthly 2°, 512 steps | 55.3; 930 | | 18.2; 115 | 13.7; 44 | **12.7; 30** | 12.3; 23 |
| Daily 1.5°, 256 days | 18.2; 179 | 11.8; 46 | **10.3; 25** | | 10.3; 23 | |
| 6-hourly 1°, 64 days | 34.9; 72 | 24.4; 34 | **22.4; 33** | | | |
| 6-hourly 0.5°, 64 days | **122; 129** | 90; 140 | 86; 104 | | | |
| Daily 0.25°, 64 days | **107; 104** | 86; 91 | 84; 56 | | | |

- **Level 1 by 16 days goes.** It beats level 0 nowhere, and on the two finer grids it is hardly quicker than the base.
- **16,384 days goes.** It saves 3% of the bytes, and leaves a century in 24 to 32 tiles, which a large site cannot share out.
- **One long size is not enough.** At 64 days, months take 43% more bytes. At 256 they take 11% more than at 16,384, which would make the 0.83 of the files about 0.92, and 6-hourly tiles would have 11 MB.

The rule: take 1,024 days if steps are over four days apart, and otherwise 64. If the fullest tile would then have over 8 million values, take the next smaller size. Pieces of 8.3 million had 12 MB, and the limit is 16 MiB.
Swaths, and hourly or unknown steps, keep the base. So all coarse daily and 6-hourly series share holders, and so do all monthly ones. The threshold is reasoned, not tuned.
**Regional daily series were measured only at 1,024 days** (0.82 of their files); measure them at 64. Measure annual steps too.

## What is left

1. **Joins at base tiles with a long side are slower than before** (see [the figures](long-tiles.md#figures)). A base tile expands a block of 32 steps to use four, and a long driver's blocks are encoded again as they are cut.
   The cure is for a scan to take a patch with a mask of cells and steps, and to decode only those steps, which strips allow. Failing that, keep cut blocks in the cache of pages.
2. **Bytes.** A split cuts a long tile's blocks without differences (`PatchSlicer.storedStyle`), so its children are about a quarter larger. Regional daily series were not compared at 64 and 1,024 days, and annual steps were not measured.
3. **An existing dataset keeps its size.** Users must load the files or an export again, which loses the name's rights and old snapshots. A way in place is nearer than it was, since a scan already gathers batch by batch
   from tiles of any size. It needs a size for each batch instead of each dataset (`isGathered`, `tilingOf`, the bucket statistics), and a compaction whose sources are at other holders. That is a change to copies, with its own races.
4. **A sample of one step without bounds gets base tiles,** as a folder of daily snapshots does. `dataset create` could look at a second file.
5. **The choice of the side** (`ScanTiles.heaviest`) goes by whole datasets' bytes, not by the layers read, and its factor of 16 is reasoned, not tuned. It was not timed on a site of 60.
   `CrossSiteEstimator` samples only the driver's tiles, so `explain` says 0 if a site lacks only a partner's tile of another size. The limit still holds as the job runs.
6. **Pages of small pieces** take 16 KiB each in the cache on disk, and `SitePieces.doubt` still clears all of it.
7. **Summaries** of a whole tile are lost with any change in its 64 or 1,024 days. Those of single days are not.
8. **Tests.** `TRIXEL_CHAOS_TILES` mixes sizes in a chaos run, which the suite does not do. No schedule aims at compaction between two reads of pages, or at a node that misses `upgrade finalize` and then sweeps.

One cost is open: a result's chunks span a whole long bucket and are cut in space, so reading one day of it over Zarr computes up to 64 days.
