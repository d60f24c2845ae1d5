# B223: an earlier node took running totals, and summed them

An independent check found it. The sum was 40 mm where 16 fell.

**Cause.** Only an upgraded node refused the dataset.

**Fix.** The client passes over nodes of `517434b7` for that request.

**Test.** `DatasetClientTest.norAreRunningTotals`.
