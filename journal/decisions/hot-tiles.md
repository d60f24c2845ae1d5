# Hot tiles

**Decision: a holder weighs every way to divide a hot tile, on a sample of its cells, and the cheapest wins. Children go
where nodes are emptiest and idlest.** [growth.md](../../docs/operations/growth.md#hot-tiles) gives the rules.

## The problem

`./trixel bench skew` loads swaths whose largest tile has 48 times the median's bytes. Unsplit, on 30 nodes, the busiest node
does twice the median's work, and one storm's job runs on one node while nine at its site stand by. The fullest node has only
1.25 times the median's bytes: a dozen polar tiles in two copies fall fairly evenly on ten nodes. **So the target for bytes is met
here even without splitting**, and this benchmark shows little about it.

## What we measured

3 sites of 10 nodes with one processor each, and no delays. Each row is **one run** with `--repeats 3`, on a shared machine of
32 cores whose load average was between 60 and 310. Bytes are exact. The processor time of scans repeats to about 10% for all
nodes together, and less well for one. **Wall times say little**: the same unsplit job took from 1.0 to 2.1 s.

| | tiles | all copies, MB | fullest | busiest | storm 1: CPU s, all nodes | its busiest node | Arctic: all nodes | its busiest node |
|---|---|---|---|---|---|---|---|---|
| Unsplit (four runs) | 384 | 1,483 | 1.25 | 1.82 to 2.11 | 0.79 to 0.82 | 0.78 to 0.81 | 2.07 to 2.58 | 0.42 to 0.62 |
| Space alone (before the fix below) | 1,761 | 1,907 | 1.11 | 1.24 | 2.19 | 0.38 | 6.31 | 0.75 |
| Either, by halos alone | 1,529 | 1,834 | 1.14 | 1.33 | 1.49 | 0.26 | 3.73 | 0.44 |
| Time alone | 686 | 1,709 | 1.04 | 1.20 | 0.81 | 0.15 | 2.09 | 0.30 |
| **Either, by halos and slivers** | 889 | 1,642 | 1.12 | 1.18 | 0.80 | 0.10 | 2.27 | 0.28 |
| The same, with hashed slots | 889 | 1,641 | 1.20 | 1.21 | 0.84 | 0.11 | 2.32 | 0.29 |

Fullest and busiest are multiples of the median node. Commit `a23f571` has the alternatives, behind `TRIXEL_TRIAL`; it also
chooses by halos alone. The chosen policy made 31 splits in 40 s while jobs ran, for 11% more bytes. Its jobs, off and on:

| job | wall s | busiest node's CPU s | all nodes' CPU s | target: 3 times |
|---|---|---|---|---|
| Storm 1, in one tile | 1.27, 0.29 (4.3x) | 0.79, 0.10 (7.6x) | 0.79, 0.80 | met |
| Storm 2, mostly in one | 0.90, 0.22 (4.0x) | 0.54, 0.11 (4.8x) | 0.82, 0.82 | met |
| Storm 3, across several | 0.46, 0.41 (1.1x) | 0.23, 0.18 (1.3x) | 0.91, 0.94 | **missed** |
| Arctic, mostly in four | 0.79, 0.43 (1.8x) | 0.42, 0.28 (1.5x) | 2.07, 2.27 | **missed** |
| Global | 1.11, 1.01 | 0.47, 0.45 | 4.13, 4.12 | |

A job runs at one site. The two that miss already used four or five of its ten nodes, so no split could give them more than
2.5 and 2 times. In every run, every answer had the same bits before, during and after the splits, the reference agreed on
a sample, and raw and halo bytes were 0, within sites and across.

## Why

- **Space alone loses** on this data, at the pole and in the storms: 29% more bytes, and over twice the work.
- **Time alone is as fast here**, and the most even. But its halos of an hour cost more bytes (15% against 11%) and left a
  tile of twice the size. It also cannot spread a job about one moment, which this benchmark does not have.
- **Placement by heat beats hashing only slightly**, in the fullest node; the rest is within the noise. We keep it because it
  can also respect weights and avoid nodes that are down or draining.
- **Heat is asked for, not logged or pushed**: it changes with every scan, and losing it costs one round.
- **Settings are in the catalog**, so that a new leader goes by the same, and they change without a restart.

## Wrong guesses

- We took halos for the only cost of a split, and with none in space, chose 64 trixels. But these patches are about as large as
  such a trixel, and were cut to slivers. Choosing by slivers too took away nearly all the extra work. Fine pixels have small
  patches, and are still split in space.
- The first run doubled a storm's CPU time (2.7 s unsplit, 5.8 s split). `nearest` indexed up to 65,536 cells together whatever
  their times, so a small tile piled hundreds of passes on each other. Indexing pass by pass helped both: 0.8 s and 1.5 s.

## On real machines

One run on 30 one-core VMs, 40 to 120 ms apart. The same 31 splits took 63 s, while 165 jobs ran.
All 290 answers had the same bits, and raw and halo bytes were 0, within sites and across.

| | off | on | target |
|---|---|---|---|
| Fullest node over the median | 1.25 | 1.12 | 1.5: met |
| Busiest node over the median | 2.42 | 1.72 | 1.5: **missed** |
| Storm 1, wall s | 1.64 | 0.35 (4.7x) | 3x: met |
| Storm 2 | 0.90 | 0.34 (2.7x) | **missed** |
| Storm 3 | 0.71 | 0.37 (1.9x) | **missed** |
| Arctic | 1.12 | 0.66 (1.7x) | **missed** |
| Global | 1.62 | 1.41 | |

Busy is measured in processor time, and these VMs' processors differ up to twofold, which may be why the same map gave 1.18 on one
machine; we did not measure them. The storms' split jobs now spend about half their time outside the scan, the snapshot's write
across sites included. Storm 3 and the Arctic are bounded by the ten nodes of a site.

## Not known

Nothing ran from a cold disk, or with tiles near the default floor. Ingests ran during splits only in fault runs. Grids were
split only in tests. The thresholds and costs are reasoned, and were tuned on this one archive. A report's size and the memory
for heat are arithmetic.
