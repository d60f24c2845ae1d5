# B1021: a cut-off node delivered nothing after one disk was away

**Found by** an independent check.

**How it showed.** A disk was unmounted for 5 s at a site that was cut off. Confirmed jobs then exited with 3 until the partition ended.

**Cause.** One flag meant both that the node's receipts count and that it has caught up since its start. A lost disk cleared it, and only a leader could set it.

**Fix.** `MembershipManager.hasCaughtUp` stays true while the catalog has the registration with which the node was last ready. `DatasetLookup` asks that too.

**Test.** `LapsedReceiptsTest`.
