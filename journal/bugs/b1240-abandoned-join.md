# B1240: a join whose node never started could not be taken back

**Found by** an independent check.

**How it showed.** `member remove` refused the name. The key later joined and was sent pieces. Meanwhile a small federation waited for that node after every loss of power.

**Cause.** `member join` issues a key without the catalog, and `member remove` revoked only what the catalog had removed.

**Fix.** It also revokes each named node that the folder, or the user's note of joins, lists and that the catalog has never had. A revoked name is no longer awaited, by a voter or by `resume`. The name stays in `node.yaml`, so that it is never given out again.
A restored folder now passes over the names in that note too, where it would have issued a second key for one.

A node that enrols between the question and the revocation becomes a member that nobody trusts. It is drained and removed like any dead one.

**Test.** `test_a_join_whose_node_never_started_can_be_taken_back`.
