# B12: a copy that could not be opened still counted

**How it showed.** A segment with mode 000, or one deleted under a running node, left `status` at `fully_replicated` for good. The scrub failed at that piece in every pass, and never found the rot behind it.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** A file that could not be opened gave `IO_FAILURE`, so that a lack of descriptors would not get a piece discarded. That error ended the pass. A deleted file went on being read through its open descriptor.

**Fix.** Since [doubt loses nothing](b10-read-errors-erased-pieces.md), every failure to read a piece now puts it in doubt, and the special case is gone. Each pass of `SegmentRewriter` also looks whether the
segments' files are still there, and puts the pieces of a vanished one in doubt.

**Tests.** The "open error" case of `LocalPiecesTest.aPieceCountsAsMissingWhileItCannotBeReadAndIsBackAfterwards`, and `ReclaimTest.aSegmentThatIsDeletedWhileOpenIsReportedAsLost`.

**Cost.** One `stat` for each segment in each pass. A node that runs out of descriptors shows missing pieces until repair has read them again.

**An independent attempt** found two more ways. A read that met a file cut short shrank the segment's known length: repair was not told, and the pieces stayed absent after the file was whole again.
Such a file now counts as vanished (the "short" case of the first test, and `ReclaimTest.aSegmentThatIsCutShortIsReportedAsLostUnasked`). And a rewrite cleared the doubt of a piece that it moved (`aPieceStaysInDoubtWhenItIsMoved`).
