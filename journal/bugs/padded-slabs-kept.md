# A small ingest stream held more than it had reserved

**How it showed.** It stopped no node. A stream that declares a few cells reserves about 3 MiB, but could hold 12 MiB for as long as its client paused.

**Found by** an independent tester of the fix of [B32](b32-unknown-fields-kept.md).

**Cause.** `DecodedSlab` kept its message, whose Zstandard frames can be padded to 8 MiB. And a slab of 4 MiB was decoded however few cells its source had: that was noticed only at the last band.

**Fix.** Only the decoded arrays are kept. A slab with more cells than its source has left is refused before it is decoded.

**Tests.** `SlabMemoryTest`.

**Cost.** None is known.
