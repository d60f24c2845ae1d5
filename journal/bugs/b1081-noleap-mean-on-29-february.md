# B1081: a `noleap` February mean landed on 29 February

**Found by** an independent check.

**How it showed.** By `time: day`, February's end-stamped mean lay on the 29th, where a stage or a saved dataset has no step. 90 of 120 cells were left.

**Cause.** `StampRule` is older than the mark `noleap`. It passed over the leap day only for a step from the 28th, which is all that shows the calendar in an unmarked dataset.

**Fix.** In a `noleap` dataset it does so for every step. Every user of the rule now makes it from the schema and the snapshot's format, and summaries are keyed by it. Versions before format 11 keep their answer, with a warning. The reference had the same mistake.

**Tests.** `answers/test_leap_days.py`, and `test_earlier_clients_and_nodes.py` for earlier versions.
