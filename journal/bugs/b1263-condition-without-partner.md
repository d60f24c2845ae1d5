# B1263: a matched condition had three meanings where it had no partner

**Found by** an independent check.

**How it showed.** Its mean was 1 by one road and 0.167 by another, and on the client every such cell was true.

**Cause.** The match was missing there. numpy casts NaN to true, the nodes' tests take it as false, and their aggregates skip it.

**Fix.** The match of a condition is itself false there, in its formula, so every road reads the same values.

**Test.** `test_a_condition_without_a_partner_is_false_by_every_road`, in `python/test_replaced_methods.py`.
