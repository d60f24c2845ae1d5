# B115: `split` and `dataset alter` stayed at a node that was cut off

**How it showed.** On 4 x 2, the site that was listed first was cut off while each ran. `split` exited with 3 after its timeout, and `alter` at once, blaming the six nodes that were well.
The client reached those, and they had the catalog. Nothing was lost.

**Found by** reading, after [B83](b83-long-ingest-cut-off.md) and [B84](b84-result-at-a-cut-off-site.md). In the same cut, `member drain`, `member resume`, `map`, `dataset list`, `dataset create`, `delete`, `explain`, `submit`, `run`,
`retention`, `compaction` and `splitting` all failed over within 13 s, since each of their tries waits for the catalog for a few seconds only. `status` gives the view of the node that it asks, and `recover` is meant for a node without a catalog.

**Cause.** Once they have begun, these two wait for other nodes and not for the catalog. They then fail with `DATA_UNAVAILABLE`, on which the client does not fail over.

**Fix.** B84's `CutOffWatch` follows them too. It asks whenever the node has been quiet for 3 s, and before it believes a `DATA_UNAVAILABLE`. If the node is cut off while another is not, the client goes on at another site, with a new timeout.
The watch now reads the retention policy, where it listed datasets after a name that none can have.

**Tests.** `CutOffWatchTest`.

**Cost.** A read barrier at the start, and every 3 s without progress. To tell takes up to 15 s, so a command with a shorter `--timeout` may still fail there, with a clear error.
With no catalog anywhere, `alter` reports missing holders up to 8 s later, within its timeout.
