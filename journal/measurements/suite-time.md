# Scheduling the test suite

The suite was rescheduled three times, and then divided between two commands. One command could not reach the aim of 15 minutes on 32 cores:
the tests used about 33,000 processor seconds (cpu-s), which are 17 minutes of the whole machine.

## The fourth time: two commands

The suite took 29 to 38 minutes, and failed by chance in two of four runs. By the times that `order.txt` then held, `./trixel test` now has 16,000 s of units, before the savings below.
`./trixel test faults` has 22,700 s, and 3,300 s of tests with bounds on time. No test was dropped.

All figures are single runs on 8 cores of a virtual machine with a load of 30 to 190, whose host took up to half of the time away. So they are rough, and the wall times more so.

A profile of nine files of `answers/` and `python/` gave about 1,250 cpu-s. Nodes took 485, pytest 241, 79 exports 231, the lasting JVMs 100, nine `cluster up` 80, and compiling `CommandLoop` fifteen times 32.

| change | what it gains by itself |
|---|---|
| A local cluster's authority has a key of 2,048 bits. `configure` keeps 3,072. | A key takes 0.76 cpu-s for 3.34, as the mean of eight under C1. Every new cluster gains that, a user's too. |
| `CommandLoop` is compiled once for a build. | 2.1 cpu-s for each lasting JVM, of which most files have two. |
| Exports in `answers/` run in the lasting JVM. | They took 231 cpu-s as processes. The whole of `test_exports.py` now takes 168. |
| Twenty-one files take turns on four nodes, and each drops the datasets of the one before. | They take 523 cpu-s, or 25 a file. They were not run apart on the same build. Two of them took 53 cpu-s on one node. We estimate 20 cpu-s for each of the 17 starts that are saved. |
| The Python client's tests load their seven datasets through a lasting JVM. | Fourteen commands took about 17 cpu-s for each file. What remains was not measured apart. |
| The protocol's Python modules are generated once. | Each worker took 0.7 s for that, one after the other. |
| `await_full_replication` takes its second and later looks through a lasting JVM, every 0.8 s. | A look costs 0.07 cpu-s for 0.8, by an earlier measurement. A wait that ends at once starts no such JVM. |
| The catalog, `node`, `piece` and `compute` are dealt into units by class. | No work is saved. The longest unit of the first three took 273 s, where the modules had taken 1,192, 483 and 500 in a whole run. Of those 273 s, `LogFuzzTest` took 262. |
| Each JVM of a simulation leads a session. | Not measured. Linux divides the cores among sessions, so four JVMs together had one node's share. We think that this is why the main simulation took 831 s. |
| `python/test_analyses.py` is three units. | The longest took 166 s, and they use 461 cpu-s together. The whole file took 180 s on a less busy machine, so its 813 s in a whole run must have come from crowding. Dividing it costs two more nodes. |
| pip leaves compiling to `compileall`, which uses every core. | Not measured. |
| The chaos checker judges answers in up to eight processes. | A history of one fault and 59 jobs took 2.8 s for 3.4, with the same verdict. The longer history of the test, which took 44 s, was not timed. |

For dependability, every build ends before the first test, and the tests with bounds on time run four at once on an otherwise idle machine.

The catalog's Raft tests are among those. We first ran their four units beside other fault tests, on 8 cores that had three times their share of work. Three of 49 tests in one unit then failed,
waiting for a node to be ready or for the catalog to answer. We take that for starvation, but did not prove it. Each unit runs five tests at once, as Maven alone does, where the one unit had run twelve.

| tried or weighed | outcome |
|---|---|
| One ready authority for all tests | Some tests need two federations that do not trust each other, and users would gain nothing. |
| Sending the checker's timeline to its processes | It blamed right answers, since the reference's calendars do not survive pickling. Each process now replays the writes. |
| A unit for each range of the main simulation's seeds | Its test asserts that the 300 schedules together reach some fifty rare states, and a part of them could not. The seeds stay divided among four JVMs of one test. |
| Pinning timed tests to cores | Nodes size their threads by the cores that they see, so it would change those tests. |
| Warm nodes for every file, by default | Some files kill their node, or count its versions and jobs. A new file would pass alone and fail in the suite. So the files are listed, and `python/` is not yet among them. |
| Exports in a lasting JVM everywhere | A fault test uses exports as its load, and would have had them take turns. |

## Capacity

The machine gives out four shares a core, where it gave five. This followed a run in which the chaos test outlasted its 600 s, and the benchmark's mix was refused jobs.
It is a change of capacity, and no fix of either ([B800](../bugs/b800-refused-job-starved.md), [B805](../bugs/b805-supplements-before-pieces.md)). No test's limit, workload or seed changed.
An independent check accepted it, and refused more shares for the chaos test alone, since nothing measured shows that it uses more.
The benchmark's two nodes now take six cores' shares, since their mix alone uses 55 core-seconds. That check did not judge this.

## The third time: units that had grown together

Two runs from a fresh clone on 32 quiet cores took 1,477 and 1,511 s. In the first, 151 s passed before any test began, and the tests took 1,326 s.

We guessed that the two longest units were the critical path: the simulation with 1,078 s, and `test_restored_disks.py` with 846. They would soon have been, but all 22 workers ended within 35 s of each other.
The units took 19,146 s together, and waited 9,165 s for room, so the machine's shares were all taken until about 1,100 s. After that the workers were too few.
`time` counted 16,500 and 14,900 cpu-s, and that leaves out the nodes of local clusters, which are nobody's children. So only less work shortens the suite much.

| change | what it gains by itself |
|---|---|
| Tests with a federation of their own are units again. A fixture of module scope that every test has, and that only sets a variable, had silently made each file one unit. A test now notices that. | No work is saved. The 846 s become ten units, so the gains below can show. |
| Each scenario of the simulation is a unit, and all but two play their seeds in one JVM, where they had four. | Compilers took 54% of the 41 cpu-s of a JVM that played six seeds. Thirty JVMs fewer should save 600 to 900 cpu-s. |
| Python's tests start as soon as the launcher is built. Java's wait for a lock that their compilation holds. | An estimated 60 to 80 s. |
| Eight more files of answers use `one_jvm`. | They took 417 s on a machine with a load of 200, against 660 s in the suite. A command that starts its own JVM costs about 1.3 cpu-s. |
| `ps -q` in place of `ps -p`, which reads about every process on Linux. | 6 ms a call for 37, which is about 2% of a fault test. |
| 26 workers for 22, with the same 160 shares. | It should fill the last 200 s. Not measured. |

The changes were not timed apart in whole runs. We expected 20 to 22 minutes from all of them. A fresh clone then took 27, of which 2 were for installing Python's packages. That run had 64 more tests than the one before, and the rolling upgrade, which is usually skipped.

A profile of a fault test on 15 nodes gave 158 cpu-s. The nodes took over 126, of which C1 took 36, C2 15, and the main threads 15. The clients took under 25, and pytest 4.

| tried or weighed | outcome |
|---|---|
| Only C1 in the simulation | Six seeds took 27 cpu-s for 41, but 26 s of wall time for 22. A JVM that plays dozens repays C2, and the test of determinism compares the two compilers. Left out. |
| One thread for OpenBLAS, which we blamed for the 2,400 s of system time | The checkers' and the reference's tests took 45 cpu-s with it, and 38 without. Left out. |
| More shares | Memory would allow 225. But fault tests already take twice as long as alone, and we could not repeat whole runs to show that they still pass. Not tried. |
| Fewer `CompileCommand` options | The JVM searches their list for each method, which took 2.7% of those nodes' time. They serve the scans, so they stay. |

## The second time: by the size of each federation

Eight workers each reserved four cores, for one node as for fifteen. Each file went to one worker, and the longest took 543 s. Before them, each Java module waited for the tests of its dependencies.
We guessed that the cores stood mostly idle, and that packing would give 14 minutes. That guess added up the tests' wall times, and never counted their processor time.

Figures for parts are single runs on 8 cores of a machine with a load of 40 to 80. So trust their processor seconds (cpu-s) more than their wall times.

| change | what it gains by itself |
|---|---|
| A federation takes *shares* of the machine, by its nodes and heaps, and 22 workers compete for 160 (`harness/room.py`). Starts are spaced out, since a node's start costs 6 cpu-s. | The cores were 86% busy during the tests. No fault test failed, though many took about twice as long as alone. |
| Tests that own their federation are handed out singly, and a worker gets its next unit one test later than xdist would give it. | The longest Python unit took 271 s, where the longest file had taken 543. |
| Each Java module has a Maven of its own, and is a unit of the same schedule. | Java's tests need 3,300 cpu-s, or 1.7 minutes of the machine. As a stage of their own, with compiling, they took an estimated 8 to 15 minutes. |
| Reader cases run their commands in a lasting JVM (`one_jvm`). | Eleven files took 414 s on the busy machine, against 1,047 s recorded on a quiet one. Eleven tests of real files were skipped in the new run, so the gain is overstated. |
| So do five files of random jobs. | 950 cpu-s for 1,369. Their jobs now run one at a time, so other files must try jobs side by side. |
| The Python environment is installed beside the launcher's build, not before it. | The run below waited 63 s for the two. Not measured since. |
| The launcher builds modules on four threads, and `TRIXEL_TRAINING=off` skips the training run. | The threads gain about 2 s, since two modules of generated code take 18 s one after the other. Without training, a rebuild took 44 s for 87. |

One whole run, in a fresh checkout on 32 quiet cores, took 1,391 s: 115 for Java's format and compilation, 63 waiting for the launcher, 12 for Python's checks, and 1,201 for the tests.
It started units in the old order of files, and skipped the tests of real files. Eight tests failed for changes to the product, and none for load.

### Where the processor time goes

| | cpu-s | of which nodes |
|---|---|---|
| Starting 15 nodes; then loading two datasets, one job, and 10 s of settling | not measured | 86; 130, of which the compilers took 58 |
| A fault test on 15 nodes (hinted copies) | 318 | 282 |
| A node joins 15 under load | 501 | 408, of which the compilers took 180 |
| `test_split_answers.py`, on 6 nodes | 893, 942 | 659, 700 |
| The catalog's Java tests; the simulation | 1,240; 1,170 | |

### What failed, or was left

- **Nodes without the optimising compiler.** The fault test took 240 cpu-s, against 254 with only the vector loops off and 318 as it is. With early compilation off too, the join took 547 for 501:
  what the compilers saved, slower code spent. So nodes are tested as users run them.
- **A Maven extension that tests modules side by side.** Every user's build would have to load it.
- **A loop in the shell that gave each module its Maven.** It worked, but the machine would idle while the catalog's tests wait for timeouts, 2,800 s of them in all.
- **Several JVMs for the catalog.** Twelve tests at once in one JVM end long before the suite does.
- **Lasting JVMs for the clients of fault tests.** Clients took 11 to 33% of the fault and growth tests that we sampled, so this is the largest saving left. But quicker clients would change those tests' timing and load.
- **Fewer nodes in fault tests, or fewer simulated schedules.** Both would weaken the tests.

Fifteen minutes needs 40% less processor time, or about 56 cores. A node that starts more cheaply would help most, and users too.

## The first time: longest first

`./trixel test` took 25.9 minutes on 32 cores, and must take under 25: Java 7.5, Python 16.5 on 8 workers, and 1.9 for the rest, most of that the launcher's build.
No test may be weakened, and more load at once makes the fault tests flaky. The times below are of parts, on a machine with a load of 60 to 300.

### What changed

The first three apply only with 8 workers or more, so small machines carry the load that they did.

| change | evidence |
|---|---|
| The launcher's build and the Python environment are made while the Java tests run. | That Maven runs offline, since version 3.8 does not lock its repository. With libraries still to fetch, the build follows the Java tests as before. |
| `storage` and `compute` use three JVMs each, and the simulation eight instead of four. | A module waits for its dependencies' tests, so these run one after the other. With three, `storage` took 73 s and `compute` 70; with one, 194 and 98, but that run also compiled them. The simulation was not timed. |
| The catalog runs eight tests at once instead of five. | They mostly wait, and five pass on four cores. With eight it passed in 144 s. |
| Python files start longest first, from `tests/order.txt`. | The demo and the benchmark used to start almost last. The checkers and the reference, about 90 s in all, now fill the end. With an estimated order the eight workers ended within 29 s of each other, after 755 s; the list is now the measured one. |

pytest-xdist gives a worker its next file when it has two tests left, however long those take. So the last files must be short ones.

In a fresh clone on 32 quiet cores, with the libraries already fetched, the whole suite then took 16.5 minutes: Java 4.5 and Python 11.9. That is one run.

### What we left then

- **Dividing files among workers.** Most share a federation, which each worker would start again, and some tests build on the one before.
- **More workers, or Java beside Python.** The second was tried before, and overloaded the machine.
- **Several JVMs for the catalog.** Its tests draw ports without a lock between processes. The node's tests got three once they had grown to three minutes.

## The first whole runs of the two commands

Both were from a fresh clone on 32 cores, with the libraries already fetched and with the real files.

| run | builds and checks | tests | in all | processor seconds |
|---|---|---|---|---|
| `./trixel test`, beside other work | 323 s | 859 s | 1,182 s | 19,067 |
| `./trixel test`, nearly alone | 175 s | 752 s | 927 s | 18,609 |
| `./trixel test faults`, beside other work | 120 s | 554 s timed, then 1,246 s | 1,920 s | |

The main part is bound by the processor, so only less work will bring it under 900 s. Its builds take a fifth. `python/` and `access/` still share no nodes.
The timed pass ends with `test_timeouts.py`, while most cores idle. The longest other unit is the rolling upgrade, at 663 s.

## On a slower machine

Another machine of 32 cores took 4,985 s for `.ci/run`, of the 5,400 allowed: 1,623 for `./trixel test`, 185 for builds, 818 for the timed pass and 2,359 for the fault tests.
The last two used 20% and 55% of the cores. So the timed pass now runs five tests at once for four, and the fault tests have four and a half shares a core for four.
That is a change of capacity, and no test's limit, workload or seed changed. The builds' files are synced before the timed pass, since [slow syncs](../bugs/slow-votes.md) probably failed two of its tests.
