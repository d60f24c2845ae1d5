# A check of the redesigns

An independent check tried to get a wrong answer, a loss or a leak out of five changes, as they stood at 31e9d0a2: long tiles, speculative work that is kept across commits,
groups finished at their holder with their packing, the allowance for bytes between sites, and reads of decoded cells. **It found none.** It found three weak spots, all by reading, and ran none of them.

## Found by reading

1. **The policy of one site goes by the driver's tiles, though a merger may scan by smaller ones** (`OneSitePolicy.bucketsOfAGroup` and `coarsestLevel`).
   Take monthly means for each cell of a daily grid, joined to a far heavier grid of base tiles. With a base driver a group spans eight buckets of four cells, so its partials are thin and stay at one site.
   With a long driver it spans one bucket, so the policy is off, but `ScanTiles` scans by the same base tiles. If the job's site lacks a tile, those thin partials may cross a link. They are counted, as partials.
   The policy could judge by the smallest size that the job reads.
2. **The estimate of bytes between sites samples only the driver's tiles** (`CrossSiteEstimator.sample`). A site may have all of those, and lack a partner's tile of another size. `explain` then says 0 and the job crosses.
   The sender's limit still holds, so such a job is stopped late where it should have been refused early.
3. **`ReadPages` asks for an allowance, though it never leaves its site** (`JobTrafficCounter.ask`). So a scan that reads a page from a neighbour counts as having crossed, and a frozen node can again keep its job waiting for a tally. That costs only time.

## What was run

One site of three nodes, with `--bucket 7h --tile-level 3`. Then 1 January 1970 and 29 February 1968 are both edges of all three sizes. Unless a row says otherwise, values and counts were compared with the reference bit for bit.

| trial | jobs | differed |
|---|---|---|
| Random joins round 1970, of all six matches, among base, long and longest grids, a curvilinear grid, a swath, a mask, and a base grid with long steps. Stamps at the ends of bounds, interleaved batches, stages on either side, running values and quantiles. All three sizes were split after 40 jobs; steps were deleted and replaced after 70. | 237 | 0 |
| `noleap` and standard means stamped at their ends, round 29 February 1968, in pairs of sizes. By bounds and within a day, by `cell` and `trixel`, with regridding and `5d`. One partner was heavy enough to choose base tiles. | 78 | 0 |
| Summaries on a long driver of 384,000 cells: first, again, after its partners changed, after a split, and after its own steps were replaced. Half of the cells came from summaries in most jobs that can use them. | 30 | 0 |
| Joins of two sizes while a node was dead and steps were replaced, and through that node once it was back | 8 | 0 |
| Saves of such joins, read back and joined | 3 | 0 |
| Jobs during 1,904 commits: a partner's step at the very edge of its reach and beyond it, a mask, a stage's input, and a granule whose times moved in and out. Each was compared with the same job at its named snapshot. | 1,908 | 0 |
| Windows of lazy results of 2.4 million groups, compared with the whole result | 3 | 0 |

`store.cells` gave the files' values for a long and a longest dataset. The command of release 0.3.0 gave the same result and export as today's for a long dataset, and its ingest into one was accepted.

Nothing counts how often a guess at another snapshot was kept, or which size a job was scanned by. So the trials show right answers, but not how often those roads were taken.

## Suspicions that reading cleared

- A long step's second copy is not gathered twice, since it is in no batch's owned times (`TimeCheck`).
- A summary's key lists a partner's batches by time, and not by tile. So a change to a partner of another size is seen.
- Pages of batches end at the dataset's own buckets, also for a dropped one, so no long tile is listed twice.
- A delete that hides nothing, a drop, a restoration and an upgrade note no change, and so count as changing everything.
- A submitted job's chunk outlives its call, and is never asked for without an allowance.
- A scan that leaves a summary drains states alone, and a combiner is given no finished group.
- `ReadCells` and `ReadRows` pass the same admission as an export, and holders refuse a caller of another site. A reader's limit holds for each request; the total of many rests on the client's word.

One job took 120 s on a starved machine. Later it took 16 s, and 15 s with a base driver, so long tiles were not the cause.

## Not reached

- **More than one site.** So the allowance, combiners, the rule about raw cells, and failover of a gathering scan to another site were only read.
- **A node of release 0.3.0 beside these.** The gates and the partials' layout were only read.
- Users and their rights, `ReadRows`, Zarr, hedges, frozen nodes, placed masks with heavy partners, and the default bucket.
- The packing was read, and run only as far as these results used it. Its fault in Zarr had been found already.
- Sweeping, repair, compaction and backups of long tiles, which another check covers.
