# The test suite on four and eight cores

## The problem

`./trixel test` must pass on small machines. On eight cores it had failed twice ([one](../bugs/replaced-seats.md), [two](../decisions/sweeping.md)), and it had never run on four.

## What we ran

The whole suite at e17c079, without the real files, divided among nine VMs of 4 cores and five of 8 (AMD EPYC). Each ran `./trixel test java`, or
`./trixel test python` with its share of the files, so no machine ran all of it in one go.

| | 4 cores | 8 cores |
|---|---|---|
| Java | passed, in 16 minutes | passed, in 10 |
| The two tests that had failed | passed | passed |
| `faults/test_chaos.py` | **not done in its 600 s** | **not done in its 600 s** |
| Other Python tests | **two failed** | passed |

**The two others** waited in vain for `fully_replicated`. In each, one voter was stuck with only its first entry, after a change of leader while the federation was founded.
That was [a fault in Ratis](../decisions/ratis-log.md#a-fifth-met-on-four-cores). Both passed once on four cores after its fix.

**The chaos test** did not pass there, and nor did that of 42d8abd, alone on a VM of either size. On 8 cores, beside another federation, a job took 19 s at the
median with no fault. On 4 cores the catalog lost its leader 22 times, and 55 commands failed that should have gone on. The rest of this page is about that test.

## Where its time went

We profiled it with `perf` and async-profiler, pinned to 4 cores of a 32-core EPYC whose other cores were busy. Shares are of single samples of 10 to 40 s.

The clients are a closed loop, so the cores are always full, and the run's length is that of a chain: about forty rounds of commands and four or five starts of
nodes. Each link takes its processor time multiplied by the number of processes that compete with it. Three feedback loops raise that number:

- **A client that has waited 5 s is joined by colleagues**, each a new JVM. That is the workload, and stays.
- **A retry storm at the catalog's leader.** It gets the same share of the cores as any process, about an eighth of one. Once a write took over 3 s, every writer sent it
  again, and each copy was appended. We found over 200 threads left from proposals, and a catalog that had answered next to nothing for 80 s under one leader.
- **Slow answers brought more pings**, from quiet calls and from clients that tried ever more nodes. Pings were half of all calls.

| | share of the cores |
|---|---|
| Nodes' JIT compilers: 15 JVMs optimise the same code, and run it with profiling counters meanwhile | 17 to 29% |
| The rest of the nodes. Of that, gRPC and waking threads are about 40%, and scans about 10% | 45% |
| Commands: 1.2 to 1.9 s each, over half of it compiling | 17 to 37% |
| An idle federation, just started: mostly link probes, which polled every 25 ms | 23% |
| The link emulator; the Python workload | 2%; 0.2% |

The checker and the reference take 11 s at the end. A widening of a halo took 48 s, in which little else moved: it made a call for each tile and source node.

## What we changed

| | change | effect |
|---|---|---|
| Commands | A start-up cache without a node's classes (7,700 classes for 15,700), and lazier compilation | `status` from 1.24 s of processor time to 0.87; `run` of a NetCDF map of 10 million groups from 6.2 to 4.0, and quicker; a large `ingest` as before |
| The leader | `ProposalQueue`: copies of a proposal share one entry, and one that was given up is dropped. Seats that go on failing are tried once a second. | No such stall since, but it was not tried apart from the rest |
| Pings | They back off while answers are late (`PingPace`). Quiet links are probed every 8 s, without polling. A slow client gives its first node longer. | |
| Rims | Small ones of many tiles share their calls and messages (`RimGroup`, `AnswerBuffer`) | A widening takes about 20 s |
| A starting node | No repair while it replays the log, for up to 3 minutes (`ReplayGate`), and fewer polls by the command that waits for it | With the rest, `add-node` from 63 s and more to about 20 |
| Upkeep | A duty cycle for rewriting segments, which was 9% of the nodes' time ([taken back](#what-we-took-back)). Cheaper planning of moves. A drained node hands back at once, not within 30 s. | |
| `cluster up --frugal` ([taken back](#what-we-took-back)) | The quick compiler alone, no vector loops, huge pages, fewer threads. Chaos asks for it on fewer than 15 cores. | The largest: see below |
| The harness ([taken back](#what-we-took-back)) | Each command has a session of its own, as clients had. Linux shares cores by session, so seven `start-node`s had one share. The load and the audit have as many threads on any machine as on a large one. | |

The price of the pings: after a late answer, a node that freezes is noticed in up to 4.5 s rather than 3.

**Why `--frugal` was an option, and not the rule on small machines.** Large scans need the optimising compiler, and a benchmark must not lose it unasked. We tried to keep it
and pay less (runs 4, 5, 7 and 8). Only run 8 came near, by giving up the vector loops and most of the profile as well. So on few cores chaos did not test those loops.

**A killed test** left its federation running, since the limit ends it by SIGKILL. The harness now starts a watchdog that takes a cluster down when its owner's pipe closes.

## Every run

All with the test's faults and seed, on 4 cores unless it says 8, mostly two at a time on separate cores. Times are from the start. Runs were stopped once they had shown what they were for.

| run | code and options | outcome |
|---|---|---|
| 1 | As it was | First fault at 183 s; the median job took 22 s. Stopped at 223 s. |
| 2 | The quick compiler alone everywhere | The median job took 15 s; rehearsals of vector loops took 14%. Stopped at 222 s. |
| 3 | The same without vector loops, and lazier clients | Still in the last fault at 574 s, where the leader was lost. Stopped. |
| 4 | Nodes with all thresholds of compilation raised | 54 s to start, and the median job took 17 s. Stopped at 111 s. |
| 5 | Only the optimising compiler's raised | The retry storm: 26 of the first 37 jobs failed. Stopped at 357 s. |
| 6 | Frugal options, the clients' cache, the proposal queue, rims' calls shared | The last fault began after 456 s. Stopped. |
| 7 | The same, optimising only scans and storage | The median job took 15 s, against 7. Stopped at 137 s. |
| 8 | The same, optimising very late and without a profile | The median job took 8.5 s. Stopped at 182 s. |
| 9, 10 | Also pings, rims' messages and planning; 10 with 8 appends outstanding instead of 64 | No difference between them. 10 was stopped at 221 s, and 9 at 299 s, when others filled the disk. 11 was lost to that too. |
| 12 | Also the duty cycle, polling and sessions | **Every promise held, in 592 s** |
| 13 | The same, with a profiler in each node | The last fault was mended at 429 s. Stopped. |
| 14 | Also `ReplayGate` | Two faults mended at 160 s. Stopped, for the next change. |
| 15 | All changes | **Every promise held, in 491 s** |
| 16 | The same, as `pytest tests/faults/test_chaos.py` | **Passed, in 436 s** |
| 17 | The same, on 8 cores | **Passed, in 218 s** |

Runs 15 to 17 were made before the changes were merged with other work on seats and readers.

## What we took back

**Runs 12 to 17 are of a weaker test.** A second reader pointed out that the failing test now chose an easier federation for itself. A frugal node has no optimising compiler,
whose reorderings expose races, and on four cores it had one scan lane, so races between lanes could not occur. Sessions changed the test's timing. We removed all three
changes to the harness, and `--frugal` with them (it is in b1ef75f and 719279d).

The duty cycle went too, since `test_full_disks_refuse_ingests_until_there_is_room` caught it. An ingest that lacks copies sends its pieces again twice a second, and each repeat is
written. With rests between rewrites, that dead space filled a disk that had room.

Then we ran the test's own command on VMs (AMD EPYC), once each, with the product's other changes and the duty cycle still in. The variants are options for the nodes' JVMs that
could have become the default of a crowded local cluster.

| cores | nodes' JVMs | outcome |
|---|---|---|
| 8 | As they are | Ended in 508 s, with **one violation**: see below |
| 4 | As they are | **Not whole 188 s after the first fault**; one command failed with `CATALOG_UNAVAILABLE` |
| 4 | Huge pages, two carrier threads, the serial collector | **Not whole 211 s after the first fault**; 12 commands failed |
| 4 | Very late optimisation, no vector loops, huge pages | The third fault of four began at 603 s |
| 4 | The same with two carrier threads | The last fault began at 653 s |
| 4 | The same with the serial collector too | The last fault began at 427 s, and the run had not ended at 700 |
| 4 | The quick compiler alone, no vector loops, huge pages, two carrier threads | The last fault began at 446 s, and the run had not ended at 700 |

The last four were stopped unchecked. The others had no wrong answer and lost nothing. No variant fits in 600 s, so none became the default.

The violation on 8 cores was a bug of its own: `split` exited with 2, as for bad input, when an automatic split of the same tile was pending. It now waits for that split
(`TileMapClientTest`). The run was not repeated on a VM.

## Wrong guesses

- That compiling less would do: run 3 would have needed about 900 s.
- That Raft's heartbeats, the emulator or the checker mattered. They are a few percent together.
- That lazy compilation suits every `run`. A large CSV file took 5.4 s instead of 4.2, so only NetCDF results get it.
- That more flags would make commands cheaper. Without verification, epoll or picocli's extras, they cost the same.

## Later runs

The work went on in [the catalog under starvation](../decisions/starved-catalog.md), [a node's warm-up](node-warm-up.md) and [start](node-start.md), [commands](short-commands.md) and
[the test's chain of waits](critical-path.md), which have runs of their own. These are the latest, with the test's faults and seed. We leave out those that were only for profiling or were cut short.
*Pinned* is on a 32-core EPYC. `./trixel chaos` is the test's command without its limit of 600 s.

| code | cores | run as | outcome |
|---|---|---|---|
| a31ba27 | 4 pinned, the rest busy | the test | **Not done in 600 s** |
| With batched retries | The same | `./trixel chaos` | **Not whole 185 s after the wipe** |
| a862cb1 | The same | The same | Every promise held, in 750 s |
| bae3845 | 4 pinned, the rest lightly used | the test | **Not done in 600 s**; in the last audit |
| 7c95ce7, with extra logging | 4 pinned, the rest busy | `./trixel chaos` | Held, in 696 s |
| With [rebuilding nodes asked last](critical-path.md#asking-rebuilding-nodes-last) | The same | The same | Held, in 714 s |
| 37fbce7, which has that change | The same | The same | 649 s, and **one job was not done in 180 s** |
| 37fbce7, with it switched off | The same, at the same time | The same | Held, in 735 s |
| 216db1a | 4 pinned, the rest idle | the test | **Passed, in 527 s** |
| 216db1a | A VM of 4 | the test | **Not done in 600 s**; the audit had just ended |
| 216db1a | A VM of 8 | the test | **Passed, in 319 s** |

The one pass on four cores is no cure: that code does the same work as bae3845, and the machine was quieter. The unfinished job was a quantile that exchanged a halo of 915 km. Its client knew only the
site that was wiped, so it stood still for some 70 s, and it was past its first pass when the workload gave up.

**The rest of the suite** ran at 216db1a on ten VMs of 4 cores, without the real files. The Java tests passed in 16 minutes, and all Python tests but one.
`test_disks_that_another_program_fills_to_the_last_byte` filled a disk for the second time while Ratis was still restarting from the first, and then waited for Ratis to free its log's preallocated megabyte.
An independent reader agreed that the test raced its own set-up. For a while it waited until those voters wrote their logs; now it fills their disks at once again, and accepts that there may be nothing to free. A node that declined to start Ratis on a full disk was silent, and now says so.
`test_disks_that_fill_while_ratis_starts_again_cost_no_seat` provokes that case on purpose.

## Left to do

- **The chaos test does not reliably pass on 4 cores.** It must become about a fifth quicker there. The profile is flat: the JIT compilers take 40% of the nodes' time, over 20,000 methods in each JVM, and commands take a
  third of the cores. Do not lengthen the test's limit.
- The whole suite has not been run on one small machine in one go.
- Each round of a drain moves at most 256 slots to a node, however small they are, and makes nodes compare all that they hold with the catalog.
