# B10: a passing read error erased intact pieces

**How it showed.** Reads of a segment failed with `EIO` for 30 s. The scrub took each piece for corrupt and discarded it, and the segment, now all dead, was deleted
within a second. Where that was the last copy, the data was gone.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Three places freed bytes that they could not read or understand. `LocalPieces` discarded a piece on any `CORRUPT_DATA`, which covers read errors and
other format versions. `SegmentRewriter` deleted a segment with live records that had failed their checks. And what `IndexRecovery` could not parse was not indexed, and so looked dead.

**Fix.** Nothing is discarded any more. A piece is put *in doubt*, by a mark in the index: it counts as missing, so repair fetches it and `status` shows it, but it stays live.
Jobs may still read it, since its checksums guard what is read. Repair tries it again in each round, and trusts it if it passes. The rewriter deletes only segments with nothing live.
A segment in which recovery passes over something corrupt gets a `.damaged` mark, and is never deleted.

**Tests.** `LocalPiecesTest.aPieceCountsAsMissingWhileItCannotBeReadAndIsBackAfterwards` and `aPieceOfAnotherFormatIsKept`;
`ReclaimTest.aRewriteReportsACorruptPieceAsLostAndKeepsItUntilItIsPutAgain` and `aSegmentThatIsMisreadWhileTheIndexIsRebuiltIsNotTakenForDead`. None needs root.

**Cost.** An index entry in doubt is one byte longer. A doubted piece with no other copy is read again every second or so. A segment with a `.damaged` mark keeps its space, up to 256 MiB,
until an operator [removes the mark](../../docs/reference/storage-format.md). A power loss that leaves a hole in the last write causes one.

**An independent attempt** found that a segment which was away or short while the index was rebuilt was deleted as dead once it was back. The index now notes the lengths that each start has found, in one more key,
and a segment that returns is scanned (`ReclaimTest.aSegmentThatWasAwayWhileTheIndexWasRebuiltIsNotTakenForDead`). An older program needs such an index deleted.
