# B229: `recover --from` ended half done

Found by an independent check.

**How it showed.** With `shared` revoked in the backup, the command installed it, was refused, and left the catalog down.

**Cause.** The caller's rights came from the catalog that it was replacing. The names after `--lost`, and the backup's own members, were also checked only after the installation.

**Fix.** A recovery needs no token ([B241](b241-revoked-operator-recovers.md)). The members are read from the uploaded copy, and checked before it is installed. Nodes whose removal is signed need not be named.
Nobody may hold an operator's token of the backup's time, so if `shared` is revoked the command adds an operator with a new token. Reviving `shared` would have let every former user back in.

**Test.** `test_a_backup_in_which_shared_is_revoked_is_recovered_and_a_refusal_installs_nothing`.
