# A job's time outside the scan

The main job kept six of eight cores busy, and its scan explained two thirds of its processor time. With a scan three times
as fast, the rest would be most of the job. Figures are for one node and its client on 8 cores. Unless they say *quiet*, the
machine was shared and often overloaded, and the same build's median moved by a fifth and more from run to run.

## Where it went

Processor milliseconds of the node for one main job, by async-profiler. The later profile met far more load.

| | at `25f8967` | at `bf56e3a` | what was done |
|---|---|---|---|
| opening pieces, listing patches | 32 | 12 | Headers are remembered. |
| finding groups' slots | 13 or more | 5.8 | Smaller pages, used again. |
| writing partials | 19 | 5.3 | Columns. |
| merging them | 12 | 6.0 | Columns. |
| finishing groups | 5.4 | 3.4 | It overlaps the scan. |
| gRPC and TLS | 8.5 | 12 | Nothing: it is BoringSSL already, whose writing is a tenth of this. |
| collecting garbage | 67 | 51 | A job allocated 324 MB, most of it in the scan. |
| compiling, in the node | 15 | 110 | It varies with the node's age: see below. The client's took 56 more over its first 60 jobs. |

Marks in a copy of the code gave a timeline, in milliseconds from submission; medians of 40 or 50 jobs.

| | at `405c9ec`, after 8 s | with remembered headers and one binding, after 30 s, the client not optimised |
|---|---|---|
| the node has the call | 2.6 | 2.1 |
| the job is checked, and its write sent | 4.4 | 3.4 |
| planned | 6.4 | 4.2 |
| tiles listed, state made | 8.8 | 5.3 |
| the first tile is on a core | 10.2 | 6.2 |
| the snapshot is written | 8.8 | 9.4 |
| from the last merge to the client's last byte | 4.8 | 3.7 |

Most of the start is code that runs once a job, and so is still interpreted. After some 1,500 tiny jobs it took 3.1 ms.

## Kept

**Work starts before the snapshot is written** (`cb167fc`). `run` is now one call, and the node begins from the record that the
log will have if no commit comes first (`node/job/HeadStart`). A tiny job went from 8.2 to 5.0 ms.
With three sites 40, 80 and 120 ms apart, the old client (two calls) and the new in turn, against the same nodes: a tiny job took 70, 68 and
71 ms, and now 60, 54 and 58; a global day 94, 84 and 99, and now 68, 63 and 68. The write still takes its round trip. Only the work is hidden.
- The work stands only if the log's record is that very one, so *any* commit in between voids it, and the job starts again as
  it did before. A finer rule, that no commit touched what the job reads, was not built. The work would go on at an older
  version than the one that the record pins, and collection and compaction would each need a proof. With an ingest every 5 s and
  a write of 0.2 s, the plain rule wastes one start in 25 (an estimate).
- Work that has waited a second for the write gives up its memory, so an outage of the catalog holds up no confirmed job.
- **It gave a wrong answer at first**, in one of the simulation's 300 schedules and before it landed. Summaries for a `trixel` join
  were cached by the job's id, so the second start found those of the first. Caches now go by the whole record.
  `FalseStart` in the simulation commits an ingest at just that moment.

**Partials are columns** (`405c9ec`), each as narrow as its values allow. Writing and merging them then cost so little that a
lane sends one for each trixel, and its state stays small. A path without bytes, for a merger in the same process, could save
a part of 11 ms of processor time, and would be a second way to count a tile. It was not built.

**A map is finished in bands** (`405c9ec`), each as soon as the tiles at its latitudes are merged. So most of the result has reached the
client when the last scan ends. Finishing inner groups in the lane was not built: a triangle's groups are not a range, so
they would need keys on the wire. A partial for a finished band fails the job, so a mistake in geometry cannot change an answer.

**Headers are remembered** (`cd27c2d`), in a 24th of the heap. The first round feared that they would go stale. But a key always
names the same cells, and blocks are checked as they are read. The cost: a job no longer notices a damaged header that it does
not read, which is left to the scrub.

**Lanes to spare** (`cd27c2d`). A turn on a core wakes two threads, 0.1 to 0.3 ms each, and a tile took three turns. That was what
idled the cores. Now it takes one, and a third more lanes keep a tile waiting. In two pairs of runs, with 8 and 11 lanes, a
core's time outside tiles fell from 12.5 to 5.8 ms and from 14.3 to 5.5. Each lane costs its megabytes.

**A lane uses its arrays again** (`32d4af7`), and drops a trixel's layouts when it leaves it. Slots and partials had allocated 56 MB a
job. One usable pair of runs gave 496 and 465 processor ms, which is within the noise.

## Not kept

**Narrower results** (in `405c9ec`, removed in `bf56e3a`). Low bytes that were zero throughout a block were left out, so a count took three
bytes or fewer. An hourly half-degree map shrank from 50 to 22 MB. It was not timed alone, and TLS is only 1% of the main job. It broke the
rule of eight bytes a value, by which a test checks the byte counters. It would be worth having on slow links.

**Other collectors and heaps.** One run each, in ms for a job and of processor time: as it is 148 and 952; huge pages 148 and 862; the
whole heap from the start 139 and 900; G1 164 and 998. On a *quiet* machine neither huge pages nor a larger young generation stood out.

## The compiler

On a *quiet* machine at `32d4af7`, three runs each. The columns are the main job's median by the time since its first run, and then
a tiny job's; all in ms.

| | 2 to 4 s | 5 to 7 s | 9 to 11 s | tiny |
|---|---|---|---|---|
| at `f03ed9e`, before all this and with a slower scan | 234, 192, 205 | 179, 163, 181 | 152, 165, 168 | 12.6, 12.2, 12.4 |
| as it is | 152, 191, 182 | 105, 163, 117 | 91, 111, 102 | 7.2, 8.8, 8.6 |
| huge pages | 165, 157, 161 | 96, 133, 130 | 82, 99, 124 | 6.5, 7.5, 9.6 |
| a young generation of 600 MB | 165, 147, 191 | 97, 130, 187 | 96, 94, 119 | 6.7, 8.3, 8.5 |
| no optimising compiler in the client | 142, 154, 200 | 104, 100, 151 | 104, 91, 112 | 8.6, 8.0, 8.9 |
| that, and both compile after 20 calls, not 200 | 149, 159, 174 | 134, 106, 134 | 97, 95, 87 | 4.5, 4.4, 6.1 |
| the node optimises ten times later | 176, 191, 151 | 131, 172, 156 | 121, 122, 128 | 7.9, 8.3, 6.4 |

So a node is still getting faster after ten seconds, and the peers' benchmark now warms everyone up for that long, not two.

Compiling sooner helps only a node's first few hundred jobs, and its cost to short commands and to nodes with one core was not measured,
so no option was changed.

## What is left

Processor ms of the node at `bf56e3a`, one run on an overloaded machine: the main job 410 to 460, 5 degrees hourly 486, half a degree 780,
and **1 degree hourly 2,850**, which is over six times the main job. That result has 6.2 million groups and 100 MB, in 24 chunks. Each chunk
lays its patches out anew, and reads blocks of 24 steps for 4 of them. Larger chunks would mend both, for more memory a merge; that was not tried.
Nor was the main job timed again on three sites of five nodes.

## The first round

At `5c5f993` the dense field's `std` took 12 times the main job with 2 of 8 cores busy, and half-degree groups kept 3.6
busy. The guess was that finishing and merging groups are serial. They were, but that was the lesser cause.

### The cause: lanes were dealt once

Both jobs have several chunks, two of which run at once. The first request to a node took all eight lanes and the second
got one, *and kept one* after the first had ended. Now a request takes over lanes as others end (`node/work/Lanes`).
Giving every request all lanes would be simpler, but each lane holds megabytes; that was not built.

### The rest, by a profile

759 Java samples of the node over ten main jobs at `8a506b9`, on an overloaded machine:

| step | samples | what was done |
|---|---|---|
| scanning | 597 | |
| of it, working out where a patch's cells lie | 31 | A lane keeps to one trixel through its periods, polar ones first (`TileQueue`). |
| merging partials: serial, and all at the end | 39 | Partials leave each time half the remaining tiles are taken. Varints are read a word at a time. |
| writing partials | 26 | Varints are written a word at a time. The bytes are the same. |
| finishing: serial | 24 | Blocks of 16,384 groups are finished side by side, and sent in order. |
| confirming the job | 11 | Nothing. See above. |
| reading pieces' headers | 7 | Nothing: a cache could save 1%, and could go stale. |

A first try at early partials (`989b476`) had all lanes send at the same moment. A lane whose merger is on its own node
waits for the merge, so they all stood still together. Now they take turns (`4cdcaf5`). This was found by reading.

### Figures

One node on 8 cores of a shared machine, the builds in turn; each figure is the median of five warm jobs. The changes
were timed together, so no figure says what each is worth.

| job | seconds before (`c581520`) | after | processor seconds of the node, before | after |
|---|---|---|---|---|
| main | 0.283, 0.154, 0.152 | 0.140, 0.150, 0.141 | 1.11, 0.89, 0.85 | 0.88, 0.91, 0.88 |
| dense-std | 1.154, 1.086, 1.114 | 0.312, 0.315, 0.336 | 2.42, 2.29, 2.33 | 2.23, 2.26, 2.30 |
| half-degree | 0.463, 0.357, 0.402 | 0.237, 0.233, 0.310 | 1.70, 1.52, 1.52 | 1.56, 1.63, 1.63 |

The first run before met the most other load. The main job gained little, if anything: its difference is within the
noise. It keeps about six cores busy, for the reason given above.

To repeat: `./trixel bench peers --only trixel --jobs main,dense-std,half-degree`.
