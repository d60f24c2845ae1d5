# A busy piece index was taken for a failed one

**How it showed.** With the syncs of the index's tables held up, puts failed until the index was next loaded again.

**Cause.** Two unfinished flushes stall RocksDB's writes. It then answers a further flush that does not wait with `TryAgain`, and `PieceIndex` made that an `IndexFailure`.

**Fix.** `beginSaving` ignores that answer, since its flush only shortens the next recovery. `save`, on which removals rely, still waits, and still fails on any error.

**Test.** `PieceIndexTest` pauses RocksDB's background work, and failed before the fix.
