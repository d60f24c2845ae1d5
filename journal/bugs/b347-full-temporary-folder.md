# B347: a full temporary folder broke a node for good

**Found by** an independent check.

**How it showed.** Jobs and ingests failed until the node was restarted.

**Cause.** Zstandard's library is unpacked there at first use, and a class that failed to load never loads.

**Fix.** A node loads it as it starts.

**Test.** `test_surroundings.py`.
