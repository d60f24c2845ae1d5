# Are the changed fault tests as strict as they were?

A fault test that fails calls for a fix of the system. If the test itself is wrong, its replacement must be as strict, in the judgement of someone who did not write it.
An independent reader went through the fault tests that changed from `f1cad19a` to `30b9ef5a`, mostly because [loaders were retired](../bugs/b26-loader-answers-by-node.md), and through three older changes.

## Weaker, and restored

| test | what had gone | now |
|---|---|---|
| `test_stalled_drain.py` | The limit of 160 s counted only the seconds without copying. | 160 s in all. The drain took 146 s, too close for a loaded machine, since it waited two minutes for a full disk. [That wait is now 45 s](../bugs/b18-nearly-full-disk-stalls-drain.md). |
| `test_cutting_down.py` | Six refusals at once on 1 GiB became one on 8 GiB, in the belief that a small node makes no such piece. It does. | Six at once on 1 GiB. |
| `test_mistyped_halos.py` | The widening was refused by one node of 8 GiB. | Only the ingest has that heap. Three nodes of 1 GiB refuse the widening, and live. |
| `test_mixed_overload.py` | The flood of pieces that are too large once cut. | It is back, beside the newer floods. |
| `test_overload.py` | 240 parcels became 240 jobs to explain, so nothing was stored. | Also 240 ingests at once, whose sum is checked. |
| `test_long_tracks.py` | It ingested in turn. | Two at once. |
| The simulation | Any disk that was ever filled excused every later cancelled widening. | A disk must have been full while that dataset had a widening pending (`FullDisks`). Some excuse is needed, since [B17's fix](../bugs/b17-widening-fills-disks.md) cancels such widenings. |

An independent tester read these again, and found them as strict as the table says. On a machine with three times as many busy threads as cores, the stalled drain took 73 s of its 160.
The narrowest margin is the live heap of `test_mixed_overload.py`: about 290 MiB as a rule, and 408 at most in some 300 samples, of 461 allowed.

## Rightly changed

- **Ingests that ask again after `OVERLOADED`** (`Stream.in_turn`), as the three at once in `test_cutting_down.py` do. A node of 1 GiB takes one large ingest at a time, and
  [tells the others so after 4 s](../../docs/guide/streaming-ingest.md#the-exchange). The old form demanded that two ingests end within those 4 s, which nothing promises. Only that refusal, before any cell is sent, is excused.
- **A drain within chaos's limit** (`11b1aa8f`, `b92c274c`). The old form killed a drain 120 s after its timeout, however well it was going. But a timeout bounds only the time without progress
  ([P38](promises.md)), so it failed a system that kept its promise. The first replacement was too lax. The second excuses a drain only while it shows a further percent within each timeout and 10 s, so every stall that the old form caught still fails.
- **`test_space.py`.** The wait that kept the second filling away from a restart of Ratis is gone again, and a new test aims at those restarts. It awaits the end of two votes by the log, and no longer by free bytes, which were only a sign of it.
- **`test_timeouts.py`.** 12 s with the client's start became 11 s without it, stretched by the machine's measured slowness. It also counts the mergers that were waited for.
- **`test_lying_loader.py`.** No client can send a piece, a seal or a manifest (`test_retired_loader.py`, `AuthInterceptorTest`). What nodes still do is tested in `PieceVerifierTest` and `WriteOnceStoreTest`.
- **The `commit` case of `test_late_writes.py`.** Its call is gone. The same file holds a streamed commit at a frozen node.
- **`test_streams.py`, `test_fields.py`, `test_log_entries.py`, `test_dead_voters.py`, `pieces.py`** and chaos's workload lost only the loader's calls and token.
  The tests that moved from `known/` to `faults/` kept their limits, or tightened them.

## What could not be restored

- **The commit of 900,000 granules** in `test_mixed_overload.py`. A node of 768 MiB takes a manifest of 3 MiB at most, and the test's 8,000 granules come near that. The test [still fails without the parent budget](../decisions/parent-budget.md).
  Only a node with a larger heap can put such an entry before a small one. `EntryLimitsTest` and `LogFuzzTest` apply such entries, but on no node under load.
- **240 parcels at one holder.** Each node has only a few in flight, so that takes dozens of nodes.

## Memory that outlives a request

`hostile/test_lasting_memory.py` fills every text field of every client's call with a megabyte, anew each time, and sends large jobs, regions, sources and grids. After six rounds the live heap
had grown by 9 MiB: the last entries of the log and one grid, both in bounded caches. It found no leak. With [B31's fix](../bugs/b31-keys-of-jobs-kept.md) taken out, it grows by 21 MiB, of 15 allowed.

## From `043677c8` to `18e99e20`

An independent check read every modified test of this range that injects a fault. None was deleted, and no limit, timeout or seed was changed.

| test | verdict |
|---|---|
| `test_streamed_ingests.py` | **Weaker, and restored.** Its 24 steps have become one batch, so the node was lost only after the client had sent everything. A new case has 128 steps in one stream, and asserts by the client's count of written bytes that it was still sending. |
| Chaos's `entry@mid-stream` | Unchanged, but its 24 steps are one batch too. It strikes at 40% to 95% of the ingest's time, so no longer while one batch is read and another is sent. The case above covers that, though not under load. |
| `RestoredDisksTest.stopDuringAWrite` | As strict. It must leave the leader with the longer log. A barrier now waits for the shared entry under way, so only a renewal is sure to do that. What the test then asserts is unchanged. |
| `IngestPipelineTest` | The same three faults and assertions. Valid pieces of a batch of several parcels may now be sent before a later one is refused. That is by design, and these cases, of one parcel each, do not show it. |
| `MappedReadsTest` | As strict. Without the prefetch, its reads would no longer go through the mapping. |
| `test_large_results.py`, `ReplicaPair`, `PieceFuzzTest` | Stricter: a further case, more commands applied, and more checksums repaired. |
| `test_wide_rows.py` | A row that was refused is now loaded, and its answer checked. |
| `test_long_tracks.py` | Compaction is off, so that the job still meets the many batches that it is about. |
| `TurnsTest`, `ParentBudgetTest`, `PieceVerifierTest`, `WideHaloMemoryTest`, `SlabMemoryTest`, `TestFederation` | They follow renamed calls, with the same bounds. |
| `CallLimitsTest` | `Forward` and `AskAll` join the calls without a limit of their own. |
| The simulation | Old scripts make the same draws. New ones have their own entry points, and the audit has two more checks. |
| The planted bugs | No patch changed. By reading, each still alters the only path that does its work. They were not run again. |

Four later changes were read too.

| test | verdict |
|---|---|
| `BootstrapTest`, the wiped founder | An expected failure became a test that must pass, and it also demands that the founder rejoins. It first waits until the founder has noted its later nodes, so a wipe before that is not tested. |
| `test_job_memory.py`, the very fine grid | **Weaker, and not restored.** The whole grid now fits, and its answer is checked. So this file no longer shows that a job on too many patches is refused. |
| `test_streams.py`, the vast row | It is still refused, with another code, since rows have no limit of their own now. |
| `test_oversized_files.py` | Both of its expected failures are now passing cases of `test_wide_rows.py`, whose answers are checked. |
