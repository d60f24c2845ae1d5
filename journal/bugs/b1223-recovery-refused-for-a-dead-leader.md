# B1223: `recover --restored` was refused for a leader that had just died

**Found by** an independent check.

**How it showed.** It exited with 2, and advised the option that it had been given. Nothing had been recovered.

**Cause.** The followers still named the dead leader. The trial write passed under the next one, which was taken for a leader that cannot be fenced.

**Fix.** With `--restored`, the nodes are surveyed again after such a write. The refusal then names the dead node, as it does for a follower. A leader that stays out of reach for all four surveys is refused as before.

**Test.** `test_a_recovery_is_not_refused_for_a_leader_that_has_just_died`.
