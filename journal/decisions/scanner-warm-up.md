# Warming the scanners

## The problem

A node's first job took 35 to 45 times as long as a warm one on eight cores, and one core needed a minute to reach full speed. On 180 machines the mix was begun straight after a restart, and 1,389 of 5,798 jobs failed.
Every chunk of a large job waits for its slowest holder, so one cold node is enough to slow all of them.

## The design

`WarmUp` cuts some 20 MB of made-up grids and swaths, and runs eight everyday jobs on them 120 times, through the scanners, the merge and the packing of blocks. It pauses while the node has a real scan, or is being loaded.
A node that starts with data tells the nodes of its site every 5 s to prefer its twins, and each notice lapses after 15 s. The notices also open the connections that its first large job needs.

| question | chosen | otherwise |
|---|---|---|
| On what? | Made-up cells. | Replaying the node's last real scans would give the exact profile. But a federation that was just loaded has none, and a job that killed the node would be run again at its start. |
| How do mergers know? | The node tells them. | A cold node could decline each call. When all nodes are cold, every call would then be made three times. |
| Which nodes? | Those that store 256 MiB, at their start, or in the first lull after they reach that. | All nodes would cost each test and each demo 10 s of processor for every node. With less data, no scan is long. |
| For how long? | A fixed number of rounds, though it is avoided for 90 s at most. Rounds are slow until the compiler has caught up, so the time fits the machine. | Waiting until the compiler is idle never ends on a node that serves other calls. |

Only the chosen ones were built.

## Measurements

Two nodes, each pinned to one core of a busy machine, ran the main job on 1.2e9 cells after a restart. Their calls were cut to two tiles, as among sixty. These are single runs.

| seconds | first job | second | third | once warm | both nodes' processor, first job |
|---|---|---|---|---|---|
| No warm-up, 15 s after the start | 11.0 | 4.5 | 2.6 | | 18.8 |
| After the warm-up, which took 36 s | 2.9 | 2.0 | 1.5 | 1.0 to 1.3 | 3.4 |

A round took 4 s at first, 0.5 s after 18 rounds, and about 0.1 s from the 60th on. The notices were not timed apart; a test shows that a twin takes all the tiles.

## What went wrong

- The first version left the first job at four times a warm one, even after 90 s. The JVM's log of deoptimisations showed why: code had been compiled for the warm-up's surroundings, and was discarded in the real ones.
  There was no memory account, no yield point, one kind of piece bytes, and no step before a tile's first. With those mended, about twenty of our methods are still compiled again in the first job.
- The `nearest` job searched only in the first round, and then found its matches in the cache. Its distance now changes every third round.
- **It starved a load on 180 one-core machines.** A lull was 2 s without work in the scheduler, or else two minutes had passed. But storing pieces needs no turn on a core, so nearly all nodes warmed up in the middle of the load, on half of their core.
  Now a node is busy while what it stores grows by over 4 MiB in 10 s, the warm-up pauses for that too, and nothing forces it to begin.

## Back at work sooner, and a cold site

On 180 one-core machines a restarted node took 37 s to warm up when idle, and 197 s under load, since it paused for every scan. After all were restarted, the small jobs' p99 in the second minute was 6 to 14 s.

These are processor seconds of the sample jobs alone, in one JVM that has a node's options and cache and counts one processor. Each column is one run on a shared machine.

| after round | that round's ms | seconds so far | with compiling in the foreground: ms; seconds | with 30 steps for 110: seconds |
|---|---|---|---|---|
| Cutting the samples | | 5.7 | 6.6 | 4.0 |
| 1 | 1,494 | 10.3 | 1,586; 14.6 | 8.6 |
| 6 | 315 | 15.6 | 339; 21.1 | 13.2 |
| 12 | 250 | 20.0 | 168; 24.1 | 16.2 |
| 30 | 197 | 28.5 | 142; 29.5 | 23.4 |
| 60 | 130 | 38.9 | 156; 35.5 | 31.2 |
| 120 | 128 | 48.9 | | |

- **The node is spared for 12 rounds, not 120,** and those do not pause for scans. The scheduler lets small jobs go first anyway. That takes 0.41 of the processor time, and leaves scans at up to twice their final cost.
- **The target of 10 s is missed.** Of the 20 s, 12 are the compilers', and one round already costs 10. We guessed that smaller samples would halve it. They saved a fifth, and were not kept, since the loops then see only short runs of steps.
  What is left to try is to store the samples in the build, which saves the cutting, and to warm the main job alone first.
- **Large jobs wait while their site is cold.** On one core the compilers outrank small jobs ([why](thread-priorities.md)), so whatever makes them work late delays those. The wait is for each chunk (`ChunkWindow`), and not in the `JobQueue`:
  notices take seconds to go round a cold site, and by then every large job would have had its turn. It ends after a minute, and counts as progress. A lone node never waits.
- **The first version released them as a herd.** On 180 machines half of the small jobs still took over 10 s in the fourth minute. No held job had been counted, so every window was unlimited, about 800 scans waited at a slow node,
  and their signs of progress took its core. A window that was closed now starts at one chunk, and grows by one for each that ends. A node with 100 calls or more sends each a sign every 2 or 3 s. [The runs on 180 machines](../measurements/faults-on-180.md) have the figures.
