# B1020: the manual's cold backup had no cells, and restoring it erased them

**Found by** an independent check.

**How it showed.** Nodes with `disks` were backed up by copying `dir`, compacted their ingests, and were restored. `recover --restored` named no loss, and the disks were then swept empty.

**Cause.** The procedure was older than `disks`. The restored catalog did not know the compaction, so it looked like an abandoned ingest.

**Fix.**

- The manual and the messages that say to copy, restore or move a node's data now include its disks.
- `DiskRecovery` notices a `dir` that is older than its disks, and leaves `pieces/older-than-disks`. While that exists, `UnknownIngests` keeps the node from proposing to abort what it found on them. So putting the later `dir` back brings everything back.
- `recover --restored` names what is `gone`, as `--from` does. That makes it wait until the nodes have compared their disks with the catalog.

The earlier catalog still cannot read the compacted cells, since only the later one says what they are. [The decision](../decisions/trusting-disks.md) has the options.

**Tests.** `testing/e2e/faults/test_restored_folder.py`, `UnknownIngestsTest` and `ReplacedFolderTest`.
