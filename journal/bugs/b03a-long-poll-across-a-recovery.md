# A returning voter stopped for good after a recovery

**How it showed.** In [an independent check](../measurements/promise-checks.md) of [B3's fix](b03-lost-majority.md), eight voters that had been named as lost came back at once. One stopped at every start,
saying that it had entries that were not kept. It had none, and nothing was lost.

**Found by** an independent attempt to break the fix of B3.

**Cause.** Inferred from the logs' times, and then brought about in a test. `CatalogService` checked which catalog a learner follows before its long poll, and not after. A node that joined the
recovered catalog during the poll handed over that catalog's first entry. The learner, still in the old catalog, then seemed to be past the kept log.

**Fix.** The check is repeated after the poll, and after a copy of the state.

**Test.** `RecoveryTest.aLongPollFromTheOldCatalogGetsNothingOfTheNewOne`.

**Cost.** None.
