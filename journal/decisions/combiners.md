# Combiners for a long job of one chunk

## The problem

On 180 machines, ten years of daily maps took 20 s, and their mean map, which scans the same cells, took 40. Sites share a job by its chunks, and this job has one.
So 120 nodes were idle, and one node with one core took every partial: about 117,000 tiles of 500 groups each, or over 1 GB (estimated).

| option | verdict |
|---|---|
| Spread the tiles over all sites, as for a small job. | A holder's tiles lie in different trixels, so their partials do not add up. Two thirds of that gigabyte would cross the links, and all of it would still go to one node. Not built. |
| Cut the map into more chunks. | A tile would be opened once for each band that crosses it. It does nothing for a series, and a stored job's chunks must not change. Not built. |
| **One more level in the tree.** | Chosen. |

The merger sorts each wave of tiles by trixel, and cuts it into one slice for each gateway and for six nodes of its own site. A slice of few trixels has few of a map's groups, so about one map crosses for each wave.
A slice is one item of a `ScatterGather`, which takes it exactly once. The slices that no combiner answers for are scanned as before.

A combiner declines at once if its site is busy or lacks a tile, or if it has no room. So nobody is pinged first, and no merger waits for memory that another merger holds.

## What was measured

Three sites of two one-processor nodes, 40 to 120 ms apart, on a machine with a load of 130. The job is a mean map by degrees, of 933 million cells. The control is the same job, submitted, which uses no combiners.
The times are the coordinator's, in turn, and the first pair is on cold code.

| seconds | first | second | third |
|---|---|---|---|
| Combiners | 4.1 | 1.25 | 1.36 |
| One site | 2.8 | 2.37 | 2.37 |

Both gave the same bits, also with a node of another site frozen. 0.83 MB crossed between sites. It has not run on many machines.

## What is left

- Submitted and saved jobs, results by trixel, quantiles, stages and exchanged halos use no combiners.
- Each wave ends with its slowest slice, and slices are equal in tiles, not in cost.
- At a busy site, combiners of that site alone would still relieve the merger.
