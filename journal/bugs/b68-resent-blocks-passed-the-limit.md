# B68: blocks that a merger sent again counted twice against the limit on a result

**How it showed.** A merge gave its memory back while its client was not reading, and began again. If it was grouped by trixel, the blocks that it had sent already were counted again,
and so could fail a job of over half the limit with `LIMIT_EXCEEDED`. The result itself, `cells_scanned` and `unmatched` were right: blocks hold final values, and the client counts each chunk once.

**Found by** reading.

**Cause.** The coordinator allowed for a chunk that several calls send, but not for one call that sends it twice.

**Fix.** The first block of each turn says how many of the call's earlier values still count.

**Tests.** `ResultDeliveryTest` and `StalledMergeTest`.

**Cost.** One new field between nodes.
