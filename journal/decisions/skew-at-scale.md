# Skew on 180 and 1,000 nodes

## The problem

[On 180 machines](../measurements/what-waits-on-180.md) the fullest node ended at 3.1 times the median, and the busiest at 6.6. The target is 1.5, which 30 nodes had met.

## A model

`SkewModel` gives the splitter's real decisions a sample of the benchmark's cells, and deals each job's tiles to holders as a merger does. It has no halo bytes, and all its cells and processors are alike.
For 30 nodes it gives 1.06 to 1.09 and 1.10 to 1.17, where [a real run](hot-tiles.md) gave 1.12 and 1.18.

The machines also held ten years of rain, and the mix hid the skewed jobs' load while tiles were split. With 9 GB of other years on each node and no splits for load, the model gives 3.2 to 3.4 and 4.2 to 5.9. We set its floor to 10 MB, the largest tile that the run had left.

## The causes

- **Children went by a node's whole disk.** Nodes differ by more than all the children together, so each split chose the same few.
- **Spared voters looked idle.** A site of 20 or more keeps small jobs from them. They drew ever more children, whose other holders then did all the work.
- **An empty holder made up for a full one**, since a slot's cost was a plain sum.
- **Nothing relieved a node** that several tiles overloaded, if each was under the limit.
- **The benchmark's floors grew with its data**, and not with a node's share. On 999 nodes they would have been most of that share. They now stop growing at 180 nodes.

We had suspected the pace, but three rounds settle 180 nodes. The rebalancer plays no part.

## Figures

Each cell has the fullest and the busiest node over the median, for the worst of three seeds. Fullest counts only the twelve skewed days.

| nodes | data | before | after |
|---|---|---|---|
| 60 | The benchmark | 1.62, 1.63 | 1.23, 1.16 |
| 180 | The benchmark | 1.76, 1.94 | 1.21, 1.30 |
| 180 | With 9 GB of other years a node | 2.82, 2.24 | 1.36, 1.29 |
| 180 | The same, with no splits for load | 3.41, 5.92 | 1.30, **1.79** |
| 180 | Default floors, 1,500 times the cells, and 2 TB of other years a node | 2.70, 2.96 | 1.27, 1.27 |
| 999 | 33 times the cells, with the benchmark's new floors | 1.51, 1.64 | 1.29, 1.30 |
| 999 | The same with its old floors | 4.98, 12.9 | 1.56, 1.39 |
| 999 | Default floors, 8,000 times the cells | 1.74, 2.70 | 1.35, 1.30 |
| 999 | The same, with 2 TB of other years a node | 10.6, 5.11 | **2.09**, 1.43 |

Both bold figures measure a part of what a node has: those jobs' load without the mix's, and twelve days of a disk that is within 4% of the median.
The splitter evens out whole nodes, and we left it so, since every leaf costs every job.

Each change was then left out by itself.

| left out | 180, with 9 GB | 999, default floors |
|---|---|---|
| Nothing | 1.36, 1.29 | 1.35, 1.30 |
| Knowing the spared voters | 1.59, 1.27 | 1.39, 1.30 |
| The survey of each bucket's bytes | 1.40, 1.29 | 1.50, 1.30 |
| Shedding by overloaded nodes | 1.36, 1.61 | 1.35, 1.59 |

The third row still counts the children of one round by their bucket. That and the squared cost give most of the gain, and were not measured apart.
A round that splits now takes a second survey, through the same tree of calls.

One real run of each build, on one site of 20 nodes that shared eight busy cores (`bench skew --sites 1 --nodes-per-site 20 --scale 0.7`), gave 1.21 and 2.19 before, and 1.10 and 1.26 after. Every answer agreed.
The second figure is noisy there: with no splits it was 2.70 in one run and 1.86 in the other. The 180 machines were not run again.
