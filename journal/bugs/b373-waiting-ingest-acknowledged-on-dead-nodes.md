# B373: an ingest that had waited was acknowledged on the copies of dead nodes

**How it showed.** On 3 x 5, an ingest waited behind a bulk commit while two holders lost their disks. It was acknowledged 23 to 47 s later, and a covered loss then destroyed it.

**Found by** an independent check.

**Cause.** The holders were pinged once, before any wait: for an installation, for a leader, or for the client to ask another node. Saves had the same gap.

**Fix.** As for [B203](b203-bulk-acknowledged-on-dead-nodes.md). Single ingests, their repeats and saves all end in `Acknowledgements`.

**Tests.** `faults/test_acknowledgements.py`, the case `single`.
