# B1157: a sound voter was taken for an old copy

**Found by** [an independent check](b915-b893-second-attempt.md), on hand-made files.

**How it showed.** A real voter with entries of term 5 was given a copy that ends in term 4. Once its log was purged, or after a restart, its disk had less than its mark, which costs it its seat.

**Cause.** The mark kept the term of entries that the copy had replaced.

**Fix.** `PromiseRecorder` lowers the mark to the checkpoint whenever that covers the whole log: after a copy, and at a start. A committed entry of a lower term at that index proves that the forgotten ones were never committed. A kill both between the checkpoint and the mark, and then within the next start, can still cost the seat.

**Test.** Two in `ReplacedEntriesTest`, for the restart and for the purge.
