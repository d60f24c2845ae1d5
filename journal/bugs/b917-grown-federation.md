# B917: a federation that had grown called itself safe, and lost an ingest with one site

**Found by** an independent check. One site of five was joined by two more. `status --check` passed, an ingest was acknowledged, and the loss of the first site destroyed it.

**Cause.** The copy rule came from the seat plan in force, which changes only after the last slot has moved. Ingests and `status` both went by it.

| option | verdict |
|---|---|
| Only make `status` fail meanwhile | An acknowledgement would still mean less than the members allow, for as long as the moves take. |
| Hold ingests until the slots have moved | That may take weeks. |
| Write to a slot's next holders | Only a few slots are moving at any time. |
| Raise the rule at the join, and make up the copies with handoff nodes | Chosen. The sloppy quorum does that already for a site that is down. It costs nine copies for six until a slot has moved, and no more bytes on a link. |

**Fix.** `CatalogView.copyRule` is now that of `nextSeats`, the plan that the members allow. Every place that makes or releases a copy reads that one rule: commits, handoffs, compactions, splits, moves and removals.
Raising it for commits alone would not have done, since the next handoff or compaction would have released the far copies again. The plan in force remains as the floor for drains, and as the most that `survives` says.

**The catalog's own entry** could still be at one site, as the seats change only once every newcomer is alive. `Witnesses.awaitSafe` had the answer for a recovery that leaves too few seats, and now serves this case too.

**A second fault of the kind.** `SeatPlan.next` tried only the plan with a seat on every node. So sites of 5, 3 and 3 nodes kept the rule of one site for good, and a join from 1, 1, 1 to 1, 2, 1 took back a rule that was not yet in force.
`SeatPlan.strongest` searches all smaller plans. A federation whose members have never changed keeps its first seats.

**Before `upgrade finalize`** the state machine keeps the earlier rule and the earlier choice of plan. Nodes of this release apply the stronger rule to what they propose, and count copies again before they acknowledge.
A node of the earlier release may still acknowledge or release copies by the weaker rule, and a removal is checked by it.

**Tests.** `growth/test_stronger_rule.py` and `SeatPlanTest`.
