# B349: a long ingest gave up when its site was cut off

**How it showed.** The scenario `long-ingest-cut-off` exited with 3, though its client knew the other sites. This is [B83](b83-long-ingest-cut-off.md) again.

**Found by** an independent check.

**Cause.** A node takes all the cells long before they have crossed a slow link, and gives no sign meanwhile. When the try failed, all that silence counted as waiting, so the next site had no time left. Nor did the client ask whether a node that reported too few copies was cut off.

**Fix.** The time for which the node was in contact with the catalog counts as work, if it is then cut off or lost. The client asks that after `TOO_FEW_COPIES` too. Like other lost work, it is excused once for each site or node.

**Test.** `whatANodeDidForAnIngestBeforeItWasCutOffIsNoWaiting`, in `CutOffWatchTest`.
