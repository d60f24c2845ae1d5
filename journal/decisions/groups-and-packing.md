# From a scan's totals to a client's values

This is a part of [the row engine's track](row-engine-track.md): group states, the merge, and the packing of results.

## The problem

A large result cost about 90 ns a group after its scan, on a quiet machine: 10 to write the partial, 19 to merge it, 18 to finish, 27 to pack and 14 to unpack. For a map by hour that was as much as the scan.
The merge ran on one thread. The ten years' result needs 9.6 s of its client's link.

## How it was measured

One thread ran each job from pieces in memory, with a partial for each trixel, and with a clock of processor time around each phase. There was no network.
The rain is the benchmark's, at a tenth of a degree for four days. The temperatures are at half a degree, in 96 steps and tiles of 32. Figures are the least of seven runs.
Rivals ran side by side on an EPYC with AVX-512 **under a load of about 70 on 32 cores,** where all takes about 1.6 times as long as on a quiet one. Trust no difference under 10%.
Every variant's result had the same checksum.

## Pages, and whole groups finished at the holder

Each triple is release 0.3.0; then with pages, and finishers that have no branch; and then with whole groups finished too. Times are in milliseconds.

| job | groups, millions | scan | writing partials | merging, on one thread | finishing | partials, bytes a group |
|---|---|---|---|---|---|---|
| the main job | 0.26 | 317; 341; 317 | 9; 10; 13 | 10; 13; 10 | 5; 3; 2 | 12.9; 12.9; 7.6 |
| by hour | 6.2 | 924; 896; 953 | 105; 120; 182 | 192; 183; 157 | 178; 94; 52 | 7.5; 7.5; 3.8 |
| each cell | 6.5 | 617; 587; 689 | 104; 120; 181 | 133; 141; 110 | 105; 84; 29 | 10.3; 10.3; 5.8 |
| each cell's quantile | 6.5 | 1,911; 2,082; 1,960 | 245; 261; 274 | 380; 445; 224 | 137; 79; 34 | 9.8; 9.8; 3.7 |
| bilinear | 3.1 | 380; 347; 367 | 112; 123; 134 | 241; 238; 104 | 61; 52; 25 | 27.5; 27.5; 9.8 |
| each cell and step | 24.9 | 1,102; 1,129; 1,115 | 387; 463; 527 | 694; 748; 355 | 370; 246; 67 | 9.0; 9.0; 3.5 |
| the longest spell, where none is whole | 0.26 | 221; 255; 232 | 16; 18; 17 | 22; 27; 24 | 2; 1; 3 | 18.2 |

- **Pages gain nothing by themselves.** That was a wrong guess: writing a partial became about 15% slower, since a page is about half full at a trixel's edge. They stay because a page's whole groups are one AND, its keys are one mask, and the table is simpler.
- **Finishers without branches** took 14 to 47% off finishing. Empty and dry groups come in no order.
- **Finishing at the holder** takes 41 to 65% off the partials' bytes. The merger's own work, which is merging and finishing, falls by 20% for the main job and by 40 to 60% for the others where groups are whole.
  The processor time of all three phases is level for the main job, and falls by 7 to 37% for the others, since for a mean the work mostly moves.

A group is whole if the footprints of one tile's patches cover its cells, and the tile's times hold its period. Two other rules were weighed, and not built. Testing a group's box against the trixel's planes
misses the cells at the edge of a map by cell, which would cost their quantiles another pass. Counting places, as quantiles did, needs the help of each scanner, whereas footprints serve them all, regridding included.
The merger fails the job if a finished group comes twice, or has cells elsewhere. A holder at another site sends states, since the bytes between sites were estimated so.

The profile is flat: a finished group takes some 27 passes of about 1 ns. By our estimate memory would allow about 5 ns in all. What is left to try:

- The merger still zeroes a state for every group, though few are used. It could keep the finished sections as they came, and decode them into blocks on many threads.
- Vector loops over whole pages. C2 did not vectorise our loops that mix widths or reduce.
- Periods that span tiles are never whole, even where one holder scans them all.

## Packing

Zeros and missing values become two bitmaps, and the other values byte planes, each with its own Huffman codes. An exact sum of float32s has about 37 bits, and dividing it by its count fills all 53 with noise.
So the packer multiplies a mean by an entry of whole numbers, rounds off the last byte, and checks that dividing gives the mean's bits back. It needs no word from the job.

| job | bytes a group: before; now | packing, ms | unpacking, ms | unpacking in Python, ns a group |
|---|---|---|---|---|
| the main job | 4.91; **3.84** | 8.9; 9.3 | 3.8; 4.1 | 17; 21 |
| on real-like rain | 1.92; 1.62 | | | 11; 15 |
| by hour | 2.16; 1.42 | 252; 196 | 126; 77 | 14; 15 |
| each cell | 4.10; 2.61 | 201; 203 | 92; 96 | 9; 14 |
| bilinear, which has no count | 5.57; 4.83 | 139; 82 | 53; 42 | |
| each cell and step, likewise | 3.03; 2.44 | 1,064; 496 | 462; 261 | |

By arithmetic the ten years then need 7.5 s of the link. That was not run. **Python unpacks 1 to 5 ns a group more slowly,** which is about 1 s of its 43 s of processor for the ten years.
Of the main job's 3.84 bytes, the counts take 1.4 and the sums 2.4, most of which is the mantissas' noise.

Zstandard with longer matches and a smaller hash table gained up to a tenth in time, and lost up to 8% in bytes. Making its contexts had been 12% of packing and unpacking, so they are pooled.
Not tried: counts as differences from their neighbours, and sums of decimal values as a whole number and a small error, which should halve those of real rain.

**A fault that we shipped to the main branch, though to no release.** A quotient makes one entry of a block depend on another, and the Zarr reader cut its entry out of the block before unpacking it.
A mean then failed, or, if its count was the first entry, was silently divided by itself. We had looked for who asks for packed blocks, and not for who takes them apart.
`ResultWire.decodeEntries` now does that, and the decoder refuses a block that lacks its divisors.

## Whole jobs

One node with two processors had 240 days of half-degree temperatures, in tiles of four steps. The jobs are those of `analyses.py`, and a daily map by two degrees. The releases took turns, under a load of 14 to 127.
These are processor seconds, without the node's compilers or the client: the last two of four runs, and two runs of xarray on two threads.

| | release 0.3.0 | now | xarray |
|---|---|---|---|
| daily map | 3.9, 3.1 | 4.3, 2.8 | |
| bilinear | 4.7, 4.2 | 4.3, 3.9 | 1.7, 1.6 |
| conservative | 4.6, 4.7 | 4.7, 4.7 | 27, 29 |
| the longest spell | 3.5, 3.6 | 3.6, 3.2 | 5.2, 3.7 |
| anomalies | 4.5, 4.8 | 4.3, 4.7 | 13.5, 7.7 |

**So no gain shows in whole jobs on such tiles,** and the aim of three times xarray is missed but for conservative regridding, whose peer ran under the highest load. Long tiles were not in this build, and should be timed next.
By the clock the new build took about 1 s longer for each job. Its client had no AOT cache, and with the same client for both the spell was level, under a load of 190. The others were not tried so.
Both releases, and the earlier client with the new node, gave the same bits for all five. So did Zarr over HTTP for the daily map.

## The sink

`GroupSink` takes a run's total as the difference of two prefix sums, since a loop over each run's few columns costs more to enter than to run. That was not timed against the loops.
Skipping a row's empty ends gained 5% with a group for each cell and step, which is within the noise. Keeping a small tile's lists of keys for the next took 15% off a median's scan.
The engine still lists a quantile's values as doubles, and then as keys. Selecting among codes, as the prototype did, was not built.

## Regridding and running values in the row engine: it lost

Commit 074aac4c has both, exact in the random tests, with `series` deleted: 745 lines for 1,365. Regridding walks a patch once for each *layer* of its weights, in which a cell has at most one target.
Running values advance through a line's steps, and are then a leaf of formulas. These are the scans' milliseconds, with `series` reading frames and the engine strips.

| | tiles of 32 steps: `series`; the engine | tiles of 4 steps |
|---|---|---|
| bilinear | 318; 768 | 341; 812 |
| conservative | 527; 1,569 | 501; 1,483 |
| the longest spell | 251; 515 | 502; 1,199 |

At half a degree a trixel's row has about 15 cells, so about half of a line's lanes are idle, and each line has its fixed costs. A regridded step also folds 64 columns, twice, for every two or three rows.
`series` packs a patch's cells, and has neither cost. A finer grid would narrow the gap, which was not measured.

So **`series` stays, and its lines are not saved.** It decodes its driver through `RowSource` (`PatchValues`, commit 12cb7748), which it must before strips are written by default.
Over strips it then took 442, 599 and 266 ms, under a load of 120. It still gathers partners through `RowMap` and `Layer`, which is slow for a partner in strips.

The design to try next has steps as lanes: an entry's 32 steps side by side, with its weight broadcast. It wastes no lane on long tiles and needs no fold. We estimate 1.3 to 1.8 times the speed of `series`, and a loss on tiles of few steps.
