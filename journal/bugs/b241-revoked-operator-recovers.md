# B241: a revoked operator recovered the catalog

Found by an independent check.

**How it showed.** At a site that was cut off, a revoked token ran `recover --lost`, read a restricted dataset, and later cost an acknowledged ingest.

**Cause.** The node judged the token by its own replica, which is stale exactly when a recovery is possible.

**Fix.** `recover` takes `--folder`. It signs a certificate for a key that lives only in its memory, and calls with that by mutual TLS. Nodes admit that name to `Ping`, `Recover` and `RecoverFrom`, and no token to the last two. A signed header would have been simpler, but a node that saw it could have replayed it.

**Test.** `AuthInterceptorTest`, and `test_no_token_is_enough_to_recover`.
