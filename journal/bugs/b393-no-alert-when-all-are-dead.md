# B393: the critical alert resolved when the last node died

**How it showed.** A dead federation raised only a warning.

**Found by** an independent check.

**Cause.** A sum of no series is empty, and not 0.

**Fix.** The rule fires when no series says that it leads.

**Test.** `assert_rules_and_guide_fit`, in `faults/test_monitoring.py`, checks only the rule's form. The fix was also tried in a real Prometheus.
