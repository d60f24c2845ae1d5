# B245: a reader got a chunk over HTTP long after losing the grant

**How it showed.** With no fault, a request waited for another user's load of the same chunk. It got the values 24 to 119 s after its grant was revoked.

**Found by** an independent check.

**Cause.** Rights were checked inside fetches, and a request that shared a load made none after its first.

**Fix.** A request is checked twice a second while it waits for a load, and once more when its bytes are ready.

**Tests.** `ZarrResultsTest.aKeptChunkIsNotGivenToACallerWhoseRightHasGoneSinceItsFirstCheck`.
