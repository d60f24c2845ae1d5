# An attempt to break long tiles

An independent check read the change that gives datasets three sizes of tile ([the design](../decisions/long-tiles.md)), and then tried it on small federations. **It found no lost piece and no wrong answer.**

## What was read

`Tilings`, `TileMap`, `SplitIndex`, `PieceSweeper`, `StrayPieces`, `ExpectedPieces`, `TileInputLoader`, `SitePieces` and the keys of summaries, with the changes to compaction and splits.
Each finds a tile's holders or its batch's footprint through `Tilings.baseOf`, which tells the size by the period's length. That is sound while long tiles never split in time, and the catalog refuses such a split.

`SiteBoundWork` chooses sites by the tiles that are scanned, and not by those that are gathered. It looked as if running values could then be sent to a site that lacks their partner. On six sites they were right at each.

## What was tried

The data lay on both sides of 1 January 1970. It had daily means in long tiles, 30-day means in the longest and in base tiles, six-hourly steps in base tiles, and a mask. Jobs were compared bit for bit with the reference.

| federation | what was done |
|---|---|
| 5 nodes, default tiles | 34 joins, nearly all of two sizes: by bounds, `radius`, `nearest` and `trixel`, with sums and medians. Release 0.3.0's client ingested into a long dataset, widened its halo and exported it. Those exports, and four reads from Python, were compared with the files by xarray. |
| 4 nodes, level 1 by 3 days | A halo was widened, a backup taken, tiles of all three sizes split, and a feed compacted. A node was added and one removed. One was wiped and repaired, and then another killed. Every catalog was wiped, and the backup recovered. Five jobs ran at each of five stages. |
| 4 nodes, level 3 | Steps were replaced and deleted, saves extended by a second range, a split dataset exported, and a dataset dropped and made again at another size. A monthly grid of 0.5 degrees gave the same quantiles and means in the longest tiles as in base tiles. |
| 6 sites of one node | Joins of two sizes, and running values with a gathered partner, also with either of two sites down. |
| 1 node, with summaries | A base driver reused summaries under a long partner, and scanned again once that was replaced. |

## What was not shown

- **No job with a long driver reused a summary.** Its tiles may have been too small for one. So those summaries are untested here, and may be rarer than with base tiles.
- Sweeping after the recovery was not followed to its end. The backup named a node that had left, and its drain was refused for want of a fifth node.
- No fault struck during a split, move or scan, and no hinted copy, swath or curvilinear grid was used. Copies on the disks were not counted; only answers and `status` were checked.
