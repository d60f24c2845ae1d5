# B79: a witness could forget an entry in a loss of power

**How it showed.** Only by reading; no loss of power can be caused on one machine. While seats are few, an acknowledgement [rests on nodes without a seat](b44-too-few-seats-after-a-recovery.md) too.
If those lost power within seconds of it, and the voters were lost for good, a recovery would not find the entry.

**Found by** an independent tester of the operator's tools.

**Cause.** A witness reports the last entry that it has applied. A replica's writes are not synced, since the voters' logs have them.

**Fix.** While there are fewer seats than the plan has, a replica syncs each entry before it counts as applied.

**Tests.** `CatalogReplicaTest.whileSeatsAreFewAnEntryIsSyncedBeforeItCountsAsApplied`.

**Cost.** One sync for each entry on each node, until all seats are back.
