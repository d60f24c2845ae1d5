# A job's time outside the scan

At `5c5f993` the dense field's `std` took 12 times the main job with 2 of 8 cores busy, and half-degree groups kept 3.6
busy. The guess was that finishing and merging groups are serial. They were, but that was the lesser cause.

## The cause: lanes were dealt once

Both jobs have several chunks, two of which run at once. The first request to a node took all eight lanes and the second
got one, *and kept one* after the first had ended. Now a request takes over lanes as others end (`node/work/Lanes`).
Giving every request all lanes would be simpler, but each lane holds megabytes; that was not built.

## The rest, by a profile

759 Java samples of the node over ten main jobs at `8a506b9`, on an overloaded machine:

| step | samples | what was done |
|---|---|---|
| scanning | 597 | |
| of it, working out where a patch's cells lie | 31 | A lane keeps to one trixel through its periods, polar ones first (`TileQueue`). |
| merging partials: serial, and all at the end | 39 | Partials leave each time half the remaining tiles are taken. Varints are read a word at a time. |
| writing partials | 26 | Varints are written a word at a time. The bytes are the same. |
| finishing: serial | 24 | Blocks of 16,384 groups are finished side by side, and sent in order. |
| confirming the job | 11 | Nothing. Starting before the snapshot is written was not tried, nor that write's wait timed. |
| reading pieces' headers | 7 | Nothing: a cache could save 1%, and could go stale. |

A first try at early partials (`989b476`) had all lanes send at the same moment. A lane whose merger is on its own node
waits for the merge, so they all stood still together. Now they take turns (`4cdcaf5`). This was found by reading.

## Figures

One node on 8 cores of a shared machine, the builds in turn; each figure is the median of five warm jobs. The changes
were timed together, so no figure says what each is worth.

| job | seconds before (`c581520`) | after | processor seconds of the node, before | after |
|---|---|---|---|---|
| main | 0.283, 0.154, 0.152 | 0.140, 0.150, 0.141 | 1.11, 0.89, 0.85 | 0.88, 0.91, 0.88 |
| dense-std | 1.154, 1.086, 1.114 | 0.312, 0.315, 0.336 | 2.42, 2.29, 2.33 | 2.23, 2.26, 2.30 |
| half-degree | 0.463, 0.357, 0.402 | 0.237, 0.233, 0.310 | 1.70, 1.52, 1.52 | 1.56, 1.63, 1.63 |

The first run before met the most other load. The main job gained little, if anything: its difference is within the
noise. It keeps about six cores busy, and what idles the other two is not yet known.

To repeat: `./trixel bench peers --only trixel --jobs main,dense-std,half-degree`.
