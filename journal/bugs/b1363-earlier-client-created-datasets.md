# B1363: an earlier client still created datasets in a finalized federation

**Found by** an independent check of the fix for [B1147](b1147-earlier-readers-ingest.md).

**How it showed.** Its ingest was refused. The upgraded client then filled a dataset that lacked its calendar and bounds.

**Cause.** Only ingests were guarded.

**Fix.** `EarlierReaders` also guards the creation of a dataset that has a reading.

**Test.** `test_earlier_clients_and_nodes.py`.
