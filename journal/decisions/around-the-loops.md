# What the main job spends around its loops

## The problem

The main job should be three times as quick as the best peer, and is 1 to 1.3 times. [No loop has over 7% of a scan](slowest-shapes.md#the-main-job), so we looked for the rest in opening pieces, layouts, partials, the merge and idle cores.

**There is no large cost left there either, and the target is missed.** Two small changes stayed. One saves about 1.5% of a scan, and the other 3% of a lone job on eight cores, by a model.

## Where the processor goes

Shares of a node's samples, in per cent, at commit 2dd90902 or just after it.

- **Warm** is the node of `./trixel bench peers`, on four days, sampled by async-profiler.
- **Cold** is that node with its segments evicted and its headers expired before each job. It had been restarted a minute before, so its compilers were still busy.
- **The mix** is four healthy one-core machines of 492, by Flight Recorder, which sees neither the compilers nor the kernel.

| | warm | cold | the mix |
|---|---|---|---|
| Scanning threads | 68 | 46 | 64 |
| Of that: copying blocks from the mapping | 6.8 | | 4.0 |
| The mask | 13 | | 12 |
| Layouts | 4.2 | | 3.7 |
| Finding whole groups | 1.9 | | 0.9 |
| Writing partials | 1.9 | | 0.7 |
| Making a scanner | | | 1.7 |
| Offering to yield the core | 2.4 | | 3.1 |
| Loading tiles | 4.1 | 17 | 6.1 |
| Of that: opening pieces or finding their headers | | 2.9 | 1.1 |
| Looking pieces up to fetch their headers | | 1.6 | |
| Filling the page cache | | 7.9 | |
| Searching the catalog for batches | | | 2.6 |
| Merging partials | 1.3 | | |
| Compilers | 8 | 22 | |

An empty cell was too small to be listed, or was not looked for. If layouts, whole groups, partials, loading and the merge cost nothing, a warm node would save 13%.

## What was tried

One thread scanned 64 tiles of four days from memory, with partials and the merge. Each build had JVMs of its own, which took turns on one processor in random order, 13 to 50 times. All gave the same bits.
The machine was a Xeon with AVX-512 **under a load of 130 to 540 on 32 cores.** Two JVMs of one build differed by up to 6%, so each figure is a mean over JVMs, of the median ratio to the old build's first JVM.

| change | plain rain | real-like rain, two tiles a scan | |
|---|---|---|---|
| None | 1.006 (10 JVMs, 0.98 to 1.06) | 1.015 (4) | |
| **Bookkeeping once for each rectangle,** not for each patch (`PatchPruner`, `WholeGroupFinder`), one section without a copy, and keys of `RectangleAxes` that do not collide | 0.990 (10, 0.96 to 1.02) | 1.007 (4) | Kept. It was quicker in four of five sets of runs, but that is near the noise. |
| Telling a sparse run from its first bytes, and fewer arrays for each block (commit 7161e802) | 1.010 (4) | | Taken back, though a job allocated up to 10 MB less. |
| Both | 0.972 (6) | 0.982 (4) | |

### Idle cores at the end

[Longer turns](direct-reads.md#what-we-changed) let a lane take four of the benchmark's 128 tiles at once, to the very last turn. Release 0.3.0 took one. Now a turn has at most a quarter of a core's share of the tiles that are *left* (`TurnSizer`). A node of one core is unchanged.

**This was not timed,** since waiting for a core hid every other wait on that machine. A model of the lanes, with tiles as unequal as their bounds and 60 µs for each turn, gave these times over a perfect division:

| cores | turns of a fixed most | single tiles | a quarter of what is left | half of it |
|---|---|---|---|---|
| 4 | 1.041 | 1.025 | 1.016 | 1.014 |
| 8 | 1.060 | 1.034 | 1.029 | 1.025 |
| 16 | 1.066 | 1.052 | 1.052 | 1.053 |

We took the quarter, since no turn is then longer than before, and a merge waits for the end of one.

## Wrong guesses

- **That opening a cold piece is dear.** With its look-ups it is under 5% of a cold job, and parsing its header is 1% of a scan. So one read for a whole piece was not built, and the header cache still overcounts. The kernel's filling of the page cache costs more.
- **That the merge on one thread holds a job back.** It is 1.3% of the node's work, and bands are finished while scans go on.
- **That layouts could be kept from call to call.** By arithmetic a node of 180 meets each trixel about five times in ten years, so at best 3% is to be had, for a cache that jobs would share.

## What is left

1. **Time a lone job's first and last milliseconds on a quiet machine.** After hundreds of jobs the node's compilers still took 8%, so the code that runs once a job is not yet optimised, and nor is the client's.
2. A scan allocates 2 MB before and during its first tile. With two tiles a call that is about a tenth more time than with sixteen, which longer chunks spread out.
3. `CpuScheduler` reads the clock at each patch, and the thread's processor time twice a millisecond. On the one-core machines that and its choice of the next slice are a twentieth of a scan.
