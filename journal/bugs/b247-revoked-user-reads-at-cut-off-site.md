# B247: a revoked user read restricted cells at a site that was cut off

**How it showed.** A minute after her revocation, she fetched every cell of an earlier job there.

**Found by** an independent check.

**Cause.** A node went by the last rights that it knew, for however long.

**Fix.** `Permissions.checkDelivery` passes a read barrier before anything restricted leaves ([the decision](../decisions/leases-on-rights.md)).

**Tests.** `test_a_site_that_is_cut_off_delivers_only_what_is_not_restricted` in `faults/test_partitions.py`, and the scenario `revocations`.
