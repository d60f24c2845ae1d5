# B73: a node of another release could join with an empty disk

**How it showed.** Only in a test, since there is one format so far that nodes can exchange. A node with an empty disk joined a catalog of another format. It would have replayed the log by its own rules, and answered differently.

**Found by** reading.

**Cause.** A node refused a folder, or a copy of the state, in another format. But a short log is replayed, not copied.

**Fix.** The bootstrap record has the format, and a node refuses one of another format before it joins. A catalog never changes its format, so all its nodes then have the same.
Calls between nodes have no version of their own. A change that older code would misread must raise the format.

**Test.** `BootstrapTest.aNodeWithAnEmptyDiskDoesNotJoinACatalogOfAnotherFormat`.

**Cost.** A new field in the bootstrap record. One without it counts as format 6.
