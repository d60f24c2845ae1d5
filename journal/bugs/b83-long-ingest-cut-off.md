# B83: a long ingest did not fail over when its coordinator's site was cut off

**How it showed.** On 3 x 5, the coordinator's site was cut off 70 s into an ingest. It exited with 3 a minute later, though the ten other nodes were well and the client reached them.
The same cut after 15 s did no harm. Nothing was lost.

**Found by** an independent tester of the core.

**Cause.** A coordinator waits for as long as its attempt has run, up to the client's timeout. So one whose attempt was older than the timeout used all of it, and the client gave up.
Besides, after any call of over a minute at the first node listed, the client failed back to that node instead of over to the next.

**Fix.** A long attempt that ends in `TOO_FEW_COPIES` or `CATALOG_UNAVAILABLE` is followed by one at another site, even after the timeout; twice at most (`StreamedIngest`).
The minute before failing back now starts at the failure (`FailoverNodes`).

At first an attempt was long only if it outlasted the timeout by 5 s. But a second attempt uses up the timeout sooner, since sending the same cells again is no progress. So the client gave up if that one was cut off in its first 32 s.
That was found by reading. An attempt that has sent cells for 5 s is now long too.

**Tests.** `IngestAttemptsTest` and `FailoverNodesTest`.

**Cost.** A long ingest that no site can take may end long after its timeout, since two more attempts begin, and each may send all the cells and then wait.
An independent tester cut all sites apart during an ingest of 25 s, with `--timeout 10s`. It exited with 3 about 105 s after the cut, having sent its cells three times.

**Replaced** by [one mechanism for failover](../decisions/client-failover.md), which has no late attempts.
