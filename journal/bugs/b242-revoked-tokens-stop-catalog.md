# B242: revoked tokens stopped the catalog

Found by an independent check.

**How it showed.** `recover --restored`, sent with revoked tokens to a node that started on an empty disk, fenced every voter and then exited with 2.

**Cause.** An empty catalog has `shared` active, and the call was admitted by it.

**Fix.** As for [B241](b241-revoked-operator-recovers.md): no token opens a recovery.

**Test.** `test_no_token_is_enough_to_recover`.
