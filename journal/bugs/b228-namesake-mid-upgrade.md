# B228: an earlier node let a namesake replace a granule

An independent check found it. The first orbit was gone, with exit 0.

**Cause.** The check is in the coordinating node, and `517434b7` lacks it.

**Fix.** Without `--replace`, the Java client passes over such nodes for a swath, and Python's refuses them. Until format 7 is in force, that costs a ping.

**Test.** `StreamedIngestTest.aGranulePassesOverANodeThatCannotTellNamesakesApart`.
