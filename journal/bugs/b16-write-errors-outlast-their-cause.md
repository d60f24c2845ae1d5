# B16: write errors outlasted their cause

**How it showed.** For 8 s no node could write to its catalog's files. Afterwards the catalog stayed down until the nodes were restarted by hand.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** After one failed write RocksDB refuses all others until it is opened again, which was done only after a full disk. Also, a voter whose Ratis could not start for such an error took its log for damaged, and gave up its seat.

**Fix.** Any I/O error stalls the store, so that the node neither votes nor counts as ready. It is opened again once a trial write passes (`WriteTrial`), without waiting for an entry. If it has then lost writes, the node stops, and its next start replays them.
Ratis is started only after a trial write, and a failed start costs the seat only if another passes after it.

**Tests.** `faults/test_disk_errors.py::test_the_catalog_returns_when_write_errors_have_passed` and `FailedDisksTest.aVoterThatCannotWriteAsItStartsKeepsItsSeat`. Neither needs root.

**Cost.** A synced write of 1 MiB at each start of Ratis; not measured. An error that comes and goes between the two trials still costs the seat.

**Errors of reading.** An independent tester of this fix let all three voters' logs give errors for 12 s. The trial writes passed, so each took its log for damaged and waited for a new seat, which takes a catalog that works.
It stayed down until they were restarted. A voter that waits so now reads its log again every 10 s, and votes again if that has all that its mark says. What peers have held against the disk is kept meanwhile.
A disk without a mark still needs a restart, and a log that reads well but is refused by Ratis is tried again as often. The test is `FailedDisksTest.aMajorityThatCouldNotReadItsLogsVotesAgainOnceItCan`.
