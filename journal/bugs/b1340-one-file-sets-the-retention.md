# B1340: one node's file expired the versions of a running federation

**Found by** an independent check.

**How it showed.** A node was restarted with `keep_versions: 2s`. When it next led, all earlier versions expired.

**Cause.** `InitialRetention` took a policy that had never been set for a new federation. One with the defaults never sets it.

**Fix.** A node proposes its file's policy only until 10 s after it last saw the catalog, caught up, without a version. Time without a leader does not count. So a file that is edited later is ignored, and so is one that differed from the start, at a node that leads later.

**Test.** `testing/e2e/faults/test_edited_retention.py`.
