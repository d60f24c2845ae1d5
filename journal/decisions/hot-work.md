# Lending hot work

**Decision: what splits leave uneven is lent. The controller deals an uneven site's hot leaves by counted work, in slices of time, and the borrowers' caches of pages are the disposable copies.**
Nothing changes in the catalog, in placement or in sweeping. [growth.md](../../docs/growth.md#lending) gives the rules.

## The problem

[On 180 machines](../measurements/last-run-on-180.md) the busiest node did 8.2 times the median's work, where [the model](skew-at-scale.md) gave 1.3.
That model took every cell to cost the same. On warm nodes the benchmark's storms cost 10 to 20 ns a cell, since nearest partners are remembered, and its one job by radius costs 200.
So a few leaves of ordinary size have most of the work. With those costs, and splits for size alone, the model gives 2.2 on 60 nodes a site and 10 to 11 on 333.
That is the likely cause, but we did not reproduce 8.2: with today's splits for load, run to their end, the model gives 1.3 on 60. The real run may have stopped before its loads passed the floors.

## Options

| option | |
|---|---|
| Whole copies of a hot leaf, asked in turn | Kept only for a slice that cannot be shorter. One run of a job still has one node, and every copy reads the whole leaf. |
| Each merger decides by what it has asked | Not built. One of 333 sees too few jobs, and mergers would disagree, so that every node came to cache everything. |
| Slices of whole patches, with no cutting | Not built. Holders compact by themselves, so two copies need not have the same patches, and a cell could count twice. |
| Splits by measured cost, with floors a sixteenth as high | Commit `6c122d892`, reverted. It was only modelled. It is about as even, but its leaves are for good, and every job and ingest pays for each. |
| **Slices in time, dealt by the controller** | The splitter's survey already reaches every node. The plan is a pure function of it, so a new controller needs no state. |

## The model

`SkewModel.lend` gives the real planner a sample of the benchmark's cells, at the costs above, and measures one run of each job. It has no cost for a slice or a fetch.
Each cell has the busiest node over the median, for the worst of three seeds, and the most leaves. Loans had seven rounds, with a floor of 1 s.

| | 60 nodes a site | 333 |
|---|---|---|
| Neither | 55; 388 | 560; 388 |
| Splits for size | 2.25; 2,512 | 11.5; 2,887 |
| Those and today's for load | 1.30; 3,990 | 1.52; 5,816 |
| Those and splits by measured cost | 1.29; 4,721 | 1.79; 9,024 |
| Loans alone | 1.07; 388 | 1.45; 388 |
| Splits for size, and loans | Under the floor | 1.36, and mostly 1.08; 2,887 |

- Alone, loans move half to three quarters of the work. After splits for size they move a fifth.
- They settle in two or three rounds, since a slice's halves are first taken to be equal. After that about 1% of the work in a round is new to its node.
- With today's splits for load the surplus stayed under the floor, so nothing was lent.
- With at most 64 slices, 333 nodes stayed at 1.55, and 256 gave 1.3 to 1.4. Leaving out a leaf whose holders were both spared voters kept one seed at 1.79. Those runs had equal costs.

## Real nodes

`bench skew --sites 1 --nodes-per-site 12 --scale 0.5 --repeats 1`, on one-processor nodes of a machine whose load was 20 to 70 on 32 cores. Each row is one run.
The cells have the busiest node over the median, off and then on, in one run of each job.

| | seed | by counted work | by processor time | leaves | MB moved: in all; in the measured runs |
|---|---|---|---|---|---|
| Splits, before this change | 1 | | 1.75, 1.50 | 759 | 0 |
| Loans alone, before the quick cut below | 1 | 4.33, 1.16 | 1.62, 1.29 | 384 | 9.6; 0 |
| Loans alone | 2 | 2.41, 1.30 | 1.27, **1.39** | 384 | 8.3; 0.9 |
| Splits, with loans allowed | 2 | 2.75, 1.32 | 2.32, 1.24 | 746 | 0 |

- Every answer of the 1,967 had the bits of its job's first, and a sample agreed with the reference.
- **The gain in processor time is not shown.** The same unsplit map gave 1.27 and 2.32, so the noise is as large as the effect. A site of 12 is too small for much skew, and after splits nothing was lent.
- Loans copied 2% of the stored bytes, where splits added 10% for good. The job by radius took the same processor time in slices. The storms' jobs took up to twice theirs, 10 to 50 ms more.
- Counted work overstates the skew here, so it gives too little weight to the other jobs.
- A slice in time no longer places its points in the trixel again (`PieceSplitter.lazilyWithin`). That was reasoned, and its gain was not measured by itself.

## Invariants

1. **Each cell counts once.** A leaf's slices divide its period exactly, which `LoanBook` checks. A chunk keeps the loans that it began with. A slice is cut cell by cell, as a split's child is, and one whose leaf is split meanwhile is divided among the children.
2. **A loan only says who is asked first.** With any loans, stale or different at each merger, a job gives the same bits, and fails only where it would have failed without.
3. **A borrowed page is no copy.** It gives no receipt, and is never served to another node. Nothing in repair, sweeping or placement knows of it.
4. **No cell crosses sites.** A borrower is at the merger's site, and reads only from there. Its reads count as `raw` within the site.
5. **Rights, snapshots and drops hold.** The borrower plans the job from its record, and takes its batches from the catalog at the snapshot. A page is named by its batch, tile, length and head.
6. **Nothing moves** at an even site, under the floor, with splitting off, or before format 9. No time is measured for that, though work decays by the clock, which only makes a slow machine lend less.
7. **All is bounded.** A node reports 32 slices, a leaf has 256, and the cache is that of `SitePieces`. Loans lapse.

## Known gaps, and what is next

- The costs in `ScanWork` come from one benchmark. A first search for nearest partners costs tens of times what is counted, and so do many formulas.
- The planner does not know the caches' room. Slices that outgrow a borrower's cache are fetched again at each job.
- Pages of a dropped dataset stay in a borrower's scratch file until they are overwritten or it restarts, as those of masks do. No job can name them.
- Every job that meets a lent leaf is sliced, however small. Summaries are kept by slice, so a slice that changes loses them. A job that is spread over sites goes to holders.
- A scan at [a heavy partner](heavy-partners.md) counts as lendable work of its driver's leaf, and so does one that lacks a stored halo, though neither follows loans.
- The splitter does not see the load of slices, so a leaf that is lent first is not split for load. Dropping splits for load altogether would halve the leaves in the model. It needs a run on many machines first.
- The simulation lends nothing, since its jobs are far under the floor.
