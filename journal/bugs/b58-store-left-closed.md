# B58: a node's catalog stayed closed if its disk filled while it was being opened again

**How it showed.** `test_disks_that_fill_while_ratis_starts_again_cost_no_seat` failed in one of twelve runs. One voter logged "The catalog is closed" for ever, though its disk
had room again, and never voted. Nothing was lost.

**Found by** that test, which was being repeated to show [B57](b57-ratis-never-stopped.md).

**Cause.** After a failed write the store is closed and opened again. If the opening failed for want of room, the store counted as merely full, and so as not stalled once
there was room. Only the next entry would have opened it, and a node that cannot read its state never got as far as one.

**Fix.** A store that is left closed, by that or by a failed replacement, counts as failed. It is stalled until it has been opened, which the node keeps trying.

**Tests.** `RocksStoreTest`, for the replacement and for the opening. In the second, a file that RocksDB writes as it opens is a link to `/dev/full`.

**Cost.** None.
