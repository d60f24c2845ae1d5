# A parent budget for all memory pools

## The problem

Each kind of work had a pool of its own, large enough for the largest work of that kind. Together with the catalog's datasets and one log entry they
came to about twice the heap. We tried to kill a node of 1 GiB by filling them all at once: unread results, overlapping regions, long outlines and texts,
parcels, cuts, streams, 120 MiB of datasets, and commits of 1.2 million granules.

**It never died.** Our first mixtures left 530 to 680 MB live at most, since their merges and scans were far smaller than we thought. With 20,000 regions
times 150 sums for the merges, and 5,000 overlaps for the scans, the heap was full, and the node did little but collect garbage. For its peers that is no better.

| that last mixture, one run each, at a load of about 170 on 32 cores | full collections | time in them | live after them: median, most | whole run |
|---|---|---|---|---|
| Before, 1 GiB | 728 | 133 s | 642, 761 MB | 225 s |
| After, 1 GiB | 16 | 3 s | 324, 361 MB | 99 s |

Those are with the parallel collector of local clusters. Only a weaker mixture was run with G1, and only before: 629 MB at most.

Even in 768 MiB the node only struggled, so a test that asked whether it survives passed without the fix. `hostile/test_mixed_overload.py` therefore
weighs the live heap. Without the fix it fails at 470 MiB, of 461 allowed; with it, three runs peaked at 270, 327 and 365 MB.
Once loaders were retired, it passed without the fix too, at 368 MiB, as an independent tester found. With cuts into 32 parts and repeated creations it fails again (462, 473 and 482 MiB), and peaks at 385 MiB with the fix.

## Options

| option | verdict |
|---|---|
| Shrink the pools until they add up | Each would be halved, and jobs that fit today would fail on an idle node. |
| Refuse by the heap in use, as Elasticsearch's real-memory breaker does | It would catch wrong estimates. But garbage and soft caches count as used, what was admitted may still grow, and the simulation could not replay it. |
| A parent that guarantees each pool its largest task, so that nobody is ever refused | Those guarantees alone are more than the heap. |
| **A parent that lends half the heap, with small minimums and a time limit on waiting** | Chosen. |

**Deadlock.** A merge holds memory while it waits for scans. So all that holds memory while it waits for others (*holders*) may borrow only 0.3 of the
heap, which leaves the largest scan its sixth. A scan can still wait for a summary that finds no room. Waiting therefore ends after 15 s with `OVERLOADED`,
which callers already retry. The largest plan, merge and scan fit together, so an idle node refuses and delays nothing of one job.

**The catalog** cannot wait, and setting its 320 MiB aside would leave too little for the largest job. Its datasets, splits and current entry
count as borrowed instead. When that overdraws the parent, scans leave by the path of [preemption](memory-preemption.md), and nobody can borrow more.

**Caches** of batches, of searches for them, and of pieces' headers (138 MiB) are now soft, so the collector takes them before it runs out. Four smaller ones (85 MiB) are not.

## Repair was starved

A review found that clients could stop re-replication. Arriving copies were a holder with a minimum of 5 MiB, and the largest copy takes 36. Unread
results could therefore keep a wiped node short of copies for as long as they liked. Serving and merging had 4 MiB, and scans could starve those.

| option | verdict |
|---|---|
| Let one task of repair overdraw the parent, as the catalog does | It covers rims of any size, but adds up to 300 MiB to the worst case. |
| Take repair's minimums out of the shared half | The largest scan would no longer fit beside full holders: 146 MiB would be left of the 165 that it needs. |
| **Minimums of 36 MiB on both sides** | Chosen. The 18 MiB that these two pools guaranteed to small jobs, which never use them, pay for a part. |

Repair's requests also have a pool of their own now, apart from those for jobs. The minimums rose from 131 to 180 MiB of 1 GiB. A task that begins again asks for
twice as much, but not beyond its minimum if that is enough. A loader's parcel used to borrow 64 MiB, and full holders with the largest scan leave 40;
it now borrows by the length of its headers. The review also suspected that forwarded proposals could be refused, but the catalog's calls pass no pool.

## What is left

- Pools are no longer independent. Unread results that fill the holders' part keep out large ingests too, for as long as their clients wait.
- Waiting for the parent is not fair: small requests can pass a large one until it gives up.
- Reservations overstate. In the run above the node refused work with two thirds of its heap free.
- The worst case added up to 1.2 GiB with datasets and splits both at their limits, until [an entry's heap shrank with them](stored-state.md#every-call-and-background-task). Ratis's buffers and caches are not counted.
- [The mix was slower](../measurements/earlier-performance.md#with-the-parent-memory-budget) in one series after this and other changes, but [profiles do not blame the budget](../measurements/mix-regression.md). A lease takes one lock for each task or large request.
