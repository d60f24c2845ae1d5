# S8: the pieces that nodes made were not verified

**How it showed.** It never did. A fault in the making of a piece would have spoilt every copy, and a compaction or a split would then have released the sound sources.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Only a bulk loader's pieces were verified. Nodes trusted what they had cut, compacted or sliced themselves.

**Fix.** Each piece is read back where it is made, and not by every holder. One that fails is neither stored nor sent, so there is no receipt or completeness proof for it.

| made by | what is checked |
|---|---|
| an ingest | `PieceVerifier` checks each batch before any of it is sent: [its form, its places and times](../../docs/reference/storage-format.md#verifying-new-pieces), and that it has as many cells as were cut. |
| a compaction, a split, a halo supplement | All are built by `DerivedPiece`. It checks every checksum, bound and frame, and compares a multiset hash of the decoded cells (`CellHashes`) with that of the cells taken from the sources. The hash covers a cell's place, time, unit, values and ownership. Joining a supplement's parts is checked likewise. |
| a split | `PieceSplitter` also counts again, from their positions and times, the cells of each patch that the new tile owns. |

Two things are not worked out a second time: which cells belong in a halo (`HaloPropertiesTest` checks that rule), and an ingest's values, which are not compared with its slabs.

**Tests.** `IngestPipelineTest` and `DerivedPiecesAreVerifiedTest`. The property tests of the cutter, the compactor, the splitter and the halos show that no sound piece is refused.

**Cost.** An ingest's coordinator spends [0.5 to 8 ms more for each stored MB](../decisions/verifying-loaders.md), as it did for a loader. Compactions, splits and supplements decode and hash each value twice,
and so do jobs with `halo: exchange` for the cells that they fetch; a stored supplement's are hashed twice more. That was not timed. No format or protocol changed.
