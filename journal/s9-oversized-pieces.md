# S9: oversized pieces stayed unavailable

**How it showed.** A batch that committed just after its tile's split was cut afterwards. If a leaf's piece then came to over 32 MiB, jobs there failed for good. So did jobs that needed a halo supplement of over 64 MiB, which a compacted batch could have.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Cells that are encoded again may take 60 times their room, and the limits that guard the heap left no way to read what went beyond them.

**Fix.**
- The leaf's holders store the larger tile's piece *uncut*, under the leaf's key. `PieceSplitter.lazily` gives a scan the leaf's patches, and slices a block only when it is read, so the size no longer matters.
  A split that is still pending is cancelled, as before. Refusing the commit instead would have refused long ingests beside every split.
- A supplement takes its source's patches whole where slices would be larger than the source. A halo may have cells too many. So it is hardly larger than the pieces that it draws on, as the limits on compaction assumed.
- A supplement that is over 64 MiB all the same is not stored, and does not count as missing. Jobs fetch it, within their own memory.

**Tests.** `hostile/test_cutting_down.py` commits such a piece after a split. `PieceSplitterPropertiesTest` compares uncut pieces with cut ones. `SupplementMemoryTest`, `RepairProgressTest`. `known/test_uncut_pieces.py` shows what is left.

**Cost.** Pieces have a second magic, which older nodes take for corruption. An uncut piece is slower to scan (not measured), and its batch is not compacted. A supplement that is not stored is fetched by every job, and needs that
much of the job's memory. A neighbour still cannot take over 32 MiB of halo from one uncut piece: a widening or an exchange that would is refused.

**What is left has no small fix.** `RepairProgressTest` has the expected failure of a job that lacks the memory for a supplement. The neighbour of an uncut piece cannot be given the larger tile's patches whole, since it may own some of their cells,
and other leaves would give it the rest a second time. Sending the slices in several parts only moves the limit to the 64 MiB of a supplement. Both need supplements that are cut as they are read, which is a new stored format.
