# B1147: an earlier client stored fill values in a finalized federation

**Found by** an independent check.

**How it showed.** The command of 0.3.0 ingested into a new dataset, and its mean went from 0.5 to 9e28.

**Cause.** An earlier reader was shut out only if it would have misread the dataset's sample.

**Fix.** From format 11, a node refuses a source that says what its file said, unless the ingest's `start` has `reader: CHECKED`. The readers of 0.3.0 and 0.4.0 both misread, and both always send that description. See [the decision](../decisions/gates-of-requests.md).

**Cost.** Clients that ingest must be upgraded before `upgrade finalize`. A program on the bare protocol that sends `said` must set one field.

**Tests.** `test_earlier_clients_and_nodes.py` and `test_earlier_readings.py`, which had expected such ingests to succeed.
