# B1151: overruled entries could come back behind a checkpoint

**Found by** [an independent check](b915-b893-second-attempt.md), by reading.

**How it showed.** A recording of a real voter's syncs has none of the log's folder between a truncation and the checkpoint of the copy that follows. No loss of power was brought about at that moment.

**Cause.** The folder was synced only at the next append. A file system could keep the checkpoint's renaming and lose the log's.

**Fix.** `RatisStateMachine` syncs the folder before it waits for the copy. That costs one sync a copy. Overruled entries that an earlier release has already kept under a later checkpoint still go unnoticed.

**Test.** `ReplacedEntriesTest.aTruncationIsDurableBeforeTheCopyBecomesTheCheckpoint`.
