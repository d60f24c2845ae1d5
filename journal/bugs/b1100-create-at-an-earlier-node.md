# B1100: `dataset create` through an earlier node dropped the calendar and the bounds

**Found by** an independent check.

**How it showed.** During a rolling upgrade, the new client's create through a node of 0.3.0 succeeded. After `upgrade finalize`, a `noleap` year had 366 mm for 365.

**Cause.** Protobuf passes over unknown fields. The Java client guarded three by hand, and Python none.

**Fix.** Both clients read the marks `since_format` of a request, and keep it from a node whose release may not know one. See [the decision](../decisions/gates-of-requests.md). `map --tiles` and `split --tiles` were of the same kind.

**Tests.** `test_unfinished_upgrade.py`, `test_earlier_clients_and_nodes.py`, and `FormatGateTest` for a new field without a mark.
