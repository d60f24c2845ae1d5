# B28: any user could erase history, and remove nodes

**How it showed.** With only the token that all users share, `retention --keep-versions 1s --keep-jobs 1s` erased every old version and
confirmed job for good. `member drain` and `member remove` ended a node, and `dataset drop` hid every version of a dataset at once.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** These calls had the role `CLIENT`. There was no credential for an operator.

**Fix.** A third token, built like the loader's: a header of its own, of which nodes keep only the hash. `ChangeMembers`, `DropDataset` and `SplitTiles`
have the role `OPERATOR`, and are refused before their request is read. `Retain`, `Compaction` and `SetSplitting` both show and change, so
`RpcRoutes.settings` asks for the role only if the request holds a change. [Each call's token, and why](../../docs/operations/operations.md#the-operators-token).

A node's certificate used to be admitted to every call. It no longer counts as an operator or a loader: no node makes those calls,
and a node that has just lost its disk takes a removed one for a member until it has caught up.

`dataset alter` stays with the ordinary token. A widening cannot be undone, but it erases nothing, and changes no answer.

**Tests.** `hostile/test_operators_token.py`; `AuthInterceptorTest`, which tries every method with every token; `faults/test_deployment.py` for `configure`.

**Cost.** Scripts that make those changes need `TRIXEL_OPERATOR_TOKEN`. `node.yaml` has a new key, `operator_token_sha256`; a node without it starts, but knows no operator.

**An independent attempt** with the ordinary and the loader's token was refused `recover`, changes of retention, members and compaction, and all the catalog's calls between nodes.
A certificate that was signed but had never joined dropped a dataset through `Propose`. That stays: it could as well join first, and [members are trusted](b30-removed-node-keeps-raft.md).
