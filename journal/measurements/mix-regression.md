# Did the bounds on memory slow the mix?

## The problem

The mix must be no slower than at `42d8abd`. [One series](../measurements/earlier-performance.md#with-the-parent-memory-budget) at `224e8c8` had 8% fewer large jobs, ingests that took a third longer,
and a third of the bytes between sites. The ingests met [cold verifiers](../decisions/verifying-loaders.md#warming-up-the-verifier). This page is about the jobs.

## Every series

All ran that series' command on 32-core EPYC VMs. *Stolen* is the number of cores that the host took from the VM, by `/proc/stat`. The first two series also logged each ingest's steps.

| series | code | large jobs an hour, thousands | stolen | small p99, s | median ingest, s |
|---|---|---|---|---|---|
| 1, in turn | `42d8abd` | 63, 69, 67 | 2.6, 1.8, 1.8 | 2.53, 2.07, 1.75 | 1.33, 1.38, 1.06 |
| | `62f7b5a`, with all the bounds | 65, 69, 67 | 2.1, 1.6, 1.4 | 1.80, 1.45, 1.59 | **1.94, 1.47, 1.51** |
| 2, alone | `d1bcddc` with warm verifiers | 78, 88, 110 | 2.4, 0.7, 0.1 | 1.43, 1.28, 1.06 | 1.70, 1.07, 0.95 |
| 3, in turn | `42d8abd` | 115, 110, 106, 101, 111 | under 0.1 | 1.48, 1.29, 1.20, 1.15, 1.29 | 0.83, 0.85, 0.79, 0.86, 0.87 |
| | `9b552f9` | **105, 98, 97**, 114, 111 | 0.2, 0.5, 0.5, 0.0, 0.1 | 0.96, 1.09, 1.07, 0.99, 0.93 | **0.97, 0.97, 0.91, 0.89, 0.95** |
| 4, in turn, another seed | `42d8abd` | 99, 110, 111, 112 | under 0.1 | 0.65, 0.51, 0.48, 0.53 | 0.92, 0.93, 0.82, 0.83 |
| | `bae3845` | 107, 123, 121, 125 | 0.2, then under 0.1 | 0.48, 0.50, 0.45, 0.54 | 0.91, **1.09, 1.07, 0.96** |

**The host's other load moves throughput far more than the code does.** In series 2, one commit on one VM went from 78 to 110 thousand as the stealing ended. Compare only runs with as much stolen.
Those show no loss, but they are few. At `224e8c8` and in series 3 it was the newer code that had more stolen, and in series 1 the older; we cannot say whether that is chance.

## Profiles

Six nodes on six cores of a busy machine, with async-profiler, two runs of each commit. There `62f7b5a` **was slower**: 53 and 55 thousand against 62 and 57. Scanning fell from 42.6% of the nodes' time to 40.1%.
No single cause took the difference:

| added | share of the nodes' time | |
|---|---|---|
| Weighing a piece's header at every scan | 0.5% | Removed: it is summed once, as it is read. |
| Metering clients' connections and replies | about 1% | Kept, as a bound. |
| Using a local scan's answer on a thread of its own (`Scatter.runApart`) | about 0.5% | Kept, for exactness. |
| Looking up headers, whose cache is now soft | 0.4% | Kept, as a bound. |
| The memory accounts of scans | 0.4% | Kept, as a bound. |

## Wrong guesses

- **That less spilling left cores idle.** A third to a half as many large jobs cross sites, but in series 1 as many cores were idle as before. Every site has 50 jobs of its own, so spilling moves work and adds
  none. `Spill` is unchanged, and we did not find why it acts less often. A site that is busy alone (`bench tail --phases one_site`) was not timed again.
- **That `ParentBudget` or `InlineAttempt` cost much.** Neither stands out in the profiles. The second's 0.8% is the planning that it wraps.

## Left to do

In series 3 a scanning core finished up to 8% fewer jobs, and we suspected `scripts/node.options`. Series 4, on a quiet host, has those options and 10% more jobs than the old code, in all four pairs.

The second and third ingests of a run still take 0.1 to 0.15 s longer, and the first 0.4 s less. We take that for the verification of a loader's pieces, which is new work on their path, but have not
timed it apart in the mix. Jobs now send a tenth of the bytes between sites, so spilling has all but stopped, and we do not know why.
