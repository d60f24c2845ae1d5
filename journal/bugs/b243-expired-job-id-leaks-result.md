# B243: a job under another's expired id got that job's result

**How it showed.** A user submitted a job under the id and snapshot of another user's expired job, and was given that restricted result.

**Found by** an independent check.

**Cause.** Mergers kept chunks by id and snapshot. For a large job, that pair was also all of its reference, by which plans, stages' chunks and pages, and trixel summaries are kept.

**Fix.** Chunks are kept by the digest of the job's record, and a large job's reference carries that digest. The states that `ShowJob` remembers follow it too. Other caches of answers are keyed by content, or by ids that the catalog or a node gives out. Byte counters and the states in `jobs` are still kept by id; they hold no cells.

**Tests.** `ChunkResultCacheTest.aJobThatTakesAnExpiredIdGetsNoneOfItsChunks`, and `JobReferenceTest`.
