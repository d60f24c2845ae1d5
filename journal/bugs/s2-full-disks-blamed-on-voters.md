# S2: full disks were blamed on the voters

**How it showed.** On full disks, 7 of 8 `dataset alter` commands ended with `CATALOG_UNAVAILABLE`.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A client tries again until its timeout, and reported its last failure. The last try leaves the catalog only a moment to answer in. That was allowed for only after `OVERLOADED`.

**Fix.** Such a hurried failure hides no earlier answer of any node.

**Tests.** `FailoverNodesTest`, and `faults/test_full_disks.py`, which needs root. Many huge ingests at once, which had shown the same, were not tried again.

**Cost.** None.
