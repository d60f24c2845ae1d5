# B391: a backup of a damaged catalog replaced a good one

Found by an independent check.

**How it showed.** One bit rotted in one node's catalog. `backup` exited with 0, and its file did not restore.

**Cause.** The node sent a checkpoint's files unread. Only a receiving node checked them, and a backup has none.

**Fix.** `RocksStore.export` verifies the checkpoint first. If it is corrupt the call fails, the client asks another node, and this one stops as for any corruption.

**Test.** `RocksStoreTest.aTableThatHasRottedIsNotExported`.
