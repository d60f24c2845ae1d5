# B65: a job's counters missed what had crossed for a merger that died

**How it showed.** A merger had tiles scanned at another site, and died. The job's counters left out the partials that had been sent to it.

**Found by** reading the last change for [B40](b40-counters-missed-cancelled-calls.md).

**Cause.** A tally stayed at the coordinator's site unless a node there had a record of bytes between sites. The only such record had died with the merger.

**Fix.** A node tells its caller at once when its work for a job first crosses to another site, by a frame with counts and no content. A coordinator that has heard of any such bytes tallies all sites.
Tallying all sites whenever a node is silent would be simpler, but a retry within one site would then use the links.

**Tests.** `JobTrafficLedgerTest`.

**Cost.** One small message within the site for each merge or scan that crosses. Nodes must be upgraded together: an older one takes that frame for an error.
