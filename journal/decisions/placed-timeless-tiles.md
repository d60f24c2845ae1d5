# Placing monthly and large timeless data

## The problem

Timeless tiles lay whole on every node, so that any tile could be joined with them locally. [Long steps](long-bounds.md) have their second copy there too.
On 180 nodes that is 180 copies of a mask and 186 of a monthly field, and more nodes never thin them out.

## Options

| option | |
|---|---|
| Send a join's scan to the partner's holders | Not built. The driver is the larger, and would move instead. |
| Fetch the partner's whole piece for each scan | Not built. A piece has every layer and up to 16 MiB, so a small job would fetch far more than it reads. |
| Have the holder cut out the cells, as halo exchange does | Not built. It takes a turn on the holder's core for each tile, and gives every layer. |
| **Read pages of the piece from a holder at the same site** | The reader of pieces is unchanged, and asks only for the headers and blocks that it needs. The holder only reads its disk. |

Pages have 16 KiB, a call brings up to 64, and a node caches them in a 32nd of its heap. Holders build compacted pieces themselves, so each reply names its copy by
its length and a hash of its head, and a scan never mixes pages of two copies. A scan that meets a bad checksum has the holders verify the piece.

## Who decides

The first plan marked a dataset when it was created. Marking each batch at its commit is simpler, and also helps datasets from before.
A writer that has not heard of the new format only makes extra copies, which become hinted copies and are handed off.
Batches from before stay on every node: the copies that handoff nodes took of them were never listed, so sweeping those could break the copy rule.

At first all long steps were placed, however small. An existing test then showed cells moving for a join with a product of 1,160 cells, which had moved none.
So steps of up to 8,192 values stay on every node: 85 years of months then take as much as the largest mask that does.

## Over three sites

A slot lies at three sites, and raw cells may not cross. A driver at A, B and C and a partner at A, B and D could not be joined after the loss of A and two nodes of B.
So every node of a site without a holder keeps the tile, as before. With four sites each node then has a quarter of such data. Two holders at every site would be better, but need another table of slots.

## Figures

One run, on six nodes of one site with heaps of 1 GiB, on a busy machine. A mask of 268 MB took 3.00 times that on the disks, and would have taken six times.
A join from 40 days of a coarse grid was exact, and read 1,083 MB from other nodes: four times the mask, since each bucket's tile reads it again and the cache is smaller. The old way was not timed beside it.

## What is left

- The repeated reads and the splitting of timeless tiles [came later](heavy-partners.md).
- A timeless dataset is still one unit, which one node cuts, even if it comes from [many files](mosaics.md).
