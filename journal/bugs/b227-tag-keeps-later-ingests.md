# B227: a tag kept later ingests

An independent check found it. A tag on 1 MB kept 12 MB.

**Cause.** Compaction had joined them, and a batch without a live unit was never rewritten.

**Fix.** Compaction also goes round the batches that are set aside for tags. No entry of the log changes, so space that is kept so already returns too.

**Test.** `GarbageCollectionTest.aDeletedBatchOfWhichATagHoldsOnlyAPartIsRewritten`.
