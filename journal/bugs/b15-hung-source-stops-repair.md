# B15: one hung source stopped repair

**How it showed.** Reads hung at one node, and a new disk stayed half full, though a third node had every piece.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `Copy` had no limit, like every other call between nodes outside the catalog, and repair has one thread.

**Fix.** `CallLimits` gives each call [a limit on time without progress](b14-hung-disk-stops-ingests.md): 20 s for copies, proofs and reports, 30 s for receipts, and minutes for halo cells, estimates, compaction and backfills.
`status` gives a node 15 s. Callers already did without a node whose call fails. A node that let a call stall is not asked the same for a minute, and then gets twice as long, up to four times.
A source sends empty replies while it waits for the link's budget, and so does a backfill as it goes. A job's merges, scans and summaries are left to its hedged requests and its timeout.

This does not explain S11's slow repair beside frozen sources. A frozen process fails its pings, so those calls did end.

**Tests.** `SimulationTest.ingestsAndRepairDoWithoutDisksThatHangForGood`; `CallLimitsTest`, which fails for a new call without a limit; `faults/test_hung_disks.py`. Only the last needs root.

**Cost.** `Backfill` now streams its replies, so all nodes must be upgraded together. Work that is silent for longer than its limit is given up, and repeated a minute later. Not measured.
