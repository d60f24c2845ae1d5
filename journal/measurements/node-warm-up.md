# What a node spends on warming up

## The problem

In [the chaos test on four cores](small-machines.md), nodes take about two thirds of the processor time, and scans next to none of that.
We read each thread's time from `/proc`, and sampled all nodes with async-profiler, which names the method under compilation. The machine's other 28 cores
were overloaded throughout, so single runs differ by a tenth or more.

| share of the nodes' time, in two samples of 30 and 40 s | |
|---|---|
| The compilers | 29 to 35%, and 45% of the first minute |
| Interpreted code; the quick compiler's; the optimising compiler's | 13 to 14%; 12 to 19%; 6 to 9% |
| Rehearsing vector loops, and compiling the Vector API for that | 17%, once jobs had begun |
| The collector | 1% |

The optimising compiler's largest customers were `java.lang.invoke` and `jdk.internal.classfile`, which a node hardly runs. The start-up cache keeps how far the
rehearsal compiled each method (JEP 515), and **every node repeated the rehearsal's optimisations**, the generation of its lambdas included.

## What we changed

| change | why |
|---|---|
| The rehearsal stops at tier 2, the quick compiler's code without profiling counters. | A node then compiles those methods to tier 2, and profiles and optimises only the ones that reach 250 times the usual threshold, about 50,000 calls. No flag gives that policy without a cache. |
| `NodeRehearsal`: six nodes, swaths, the common joins, both kinds of ingest, compaction, a widening, a split and a drain | Code that the rehearsal has not run gets the usual policy, and is loaded and linked by every node. The nodes' part takes about 13 s. |
| `Tier0ProfileDelayFactor=1` (`scripts/node.options`) | As we read HotSpot's policy, what the rehearsal only inlined would be interpreted for 20,000 calls. Not measured alone. |
| Vector loops are optimised after a quarter of the usual runs, and the Vector API's fallbacks never on their own (`scripts/node-directives.json`). | See below. The loops' rehearsal begins when it did. |
| A local cluster's nodes map the cache where it was recorded, and use huge pages. | Page faults of `cluster up` fell from 1.07 to 0.6 million, and its processor time from 136 s to 106 to 114. |
| A call's replies need no executor, an ended call is not cancelled, and headers wait for the first reply. | Each woke a thread. gRPC's executor fell from 3% to 1.5%. |
| Copies of a cached piece share its location. | After a rewrite, every scan tried the deleted segment first: 1.5%. |
| `keyPbeIterationCount` | The option that should have spared 10,000 hashes for each TLS key had a wrong name. |

Processor seconds until all ten sets of vector loops had taken over, in a JVM that did nothing else; one run each:

| | s |
|---|---|
| As it was | 8.6, 9.4 |
| The loops' thresholds at a tenth | 6.8, 6.9 |
| At 0.03 | 6.4, and **one set did not take over** in 8 s |
| The optimising compiler's thresholds ten times higher, but for the loops | 5.6 and 6.2, and **four or five sets did not** |
| The fallbacks not optimised | 6.1 |
| That, and a tenth | 3.2 |
| **That, and a quarter** | 3.7; and 4.8 to 5.4 on busier cores, with AVX2 or AVX-512 and as for 1 or 4 processors |

No test checks that the loops take over under a node's options, since that depends on the processor and on time. After a change of JDK, run the benchmark.

## Runs

The test's faults and seed, on 4 cores. The first four were stopped after 125 to 170 s. Profilers ran in all nodes of runs 1, 3 and 4 for 40 s or more.

| run | code | records in the history at 120 s | compilers' seconds by then | median job |
|---|---|---|---|---|
| 1 | As it was | 51 | 143 | 13.9 s |
| 2 | Rehearsed at tier 3 with thresholds of a hundredth | 0: not founded in a minute, and then spoilt by a rebuild | | |
| 3 | Rehearsed at tier 2, with `NodeRehearsal` | 70 | 97 | 12.4 s |
| 4 | Also vector loops, calls, and the catalog's longer timeouts | 64 | 92 | 9.9 s |
| 5 | All of the above, and the first changes to commands, rims and moves | 108 | 101 | 7.2 s, over the whole run |

**Run 5 was the one whole run, and had not ended at 620 s**, when it was stopped. Its faults were mended at about 100, 170, 290 and 570 s. After the last, seven nodes took 52 s to start
and 169 s to refill. Six and then eight nodes were profiled, for 35 and 15 s. Without its audit the checker could not place one write of unknown outcome; with that
write in version 81, every answer was right.

**A warm node is about as fast as it was.** The main job was quicker, and the mix 3% slower on average, which is within the spread of so few runs. `bench load main mix --days 2 --swath-days 1 --seed 1319 --sites 3 --nodes-per-site 1 --heap 2g
--warm-up 30s --duration 30s --repeats 30 --large-jobs 20`, with the code of run 5:

| each run | `62f7b5a` | after |
|---|---|---|
| On four cores of its own: the main job, s | 0.303, 0.280 | 0.270, 0.234, 0.198 |
| The mix, M cells/s a core | 768, 706 | 699, 696, 745 |
| Its 13 small jobs, p50, s | 0.106, 0.143 | 0.236, 0.151, 0.103 |
| The mix on six cores that others used too, and on four | 125, 302 | 130, 402 |

## What failed

- **Rehearsing at tier 3.** The cache then holds profiles. With lowered thresholds, `cluster up` took 251 s, and the interpreter's counters overflowed all the time, probably
  because profiles keep the rehearsal's frequency of notification. With ordinary ones nodes still optimised Netty as they started, and were not up in 60 s.
- **Compiling sooner** (`Tier0InvokeNotifyFreqLog=5`, and a longer life for queued tasks): not up in 60 s. Later (9) took 98 s of processor time against 111, which is within the noise.
- **Waiting for the quick compiler** instead of interpreting meanwhile: 121 s against 111.
- **Longer pauses between a starved node's surveys** while it joins: 114 s against 111.

We guessed that `cluster up` would gain most. It gained little: it still takes 31 to 38 s, and 7 s of processor time for each node.

## Left to do

We aimed at half of the nodes' time, and this alone does not reach it.

- The compilers still take 30%. Each node compiles some 10,000 methods. Late in a run, single optimisations take a second each (`GridScanner.changePeriod`,
  `GridMap.narrowAndAssign`, `CellPicker.pick`); forbidding some inlining there might save a few percent.
- Founding fifteen nodes on four cores is near a cliff: variants that were only a little slower took twice as long or more.
- A served call still passes through several virtual threads before its handler runs. While seven nodes refill, calls are about a third of the time.
- Rewriting segments looks up every record in the index, which is 5% when pieces are tiny.
