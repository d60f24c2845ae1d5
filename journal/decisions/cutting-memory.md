# Memory accounting for pieces made from pieces

## The problem

Two requests killed a node of 1 GiB with `OutOfMemoryError`.

- A tile was split into 256 parts in time, and 8 MB were ingested with a halo of 4 days. Every leaf had the whole piece in its
  halo, and the entry node cut all leaves at once: 256 x 7 MB. A client's failover then killed the other nodes.
- A valid piece of 13.7 MB had 65,536 layers, each 12 KB compressed to 200 bytes. A split kept every decoded block of the
  patch, 800 MB. The split stayed pending, so the node died again after each restart.

The first guess for the second was that slices are not compressed again. They are, unless a sample of their bytes looks like
noise, as these do. So there were two faults: the slicer's cache, and slices far larger than their source.

## Options

| option | verdict |
|---|---|
| Reserve memory by the source's size | No factor is safe: 256 in the first case, and up to 60 in the second. |
| Always try to compress a slice | Slows every ordinary cut, and taking some cells out can break any repetition. |
| Have the verifier bound what a patch decodes to | A piece may have many patches, and stored pieces would stay dangerous. |
| Cut one leaf at a time | Decodes each block once for every leaf, in ordinary ingests too. |
| **Charge each block as it is made**, to an account like a job's | Chosen. It needs no forecast. |

A cut starts with all leaves, and gives up the last ones whenever together they pass 24 MiB. An ordinary piece never does, and
is cut in one pass as before. The next pass tries twice as many leaves as the last one finished, which bounds the waste.

Results stay charged until they are sent, or slow receivers would let them pile up. Receiving has a second budget: a node that
gathers a rim waits for cuts, its own too, and would deadlock on one.

## Refusing and cancelling

A split holds for all datasets and for good. One by hand is refused if its periods would store any dataset's cells over 256
times, the limit that halos have, or if the tile's sample says that it would grow eightfold and beyond 256 MiB. The splitter
needed no new rule: it already refuses growth of over a half. A dataset may be created after the split, so ingests count their
copies as well.

The first version applied the 256 copies to space too. `test_split_answers.py` showed that to be wrong: one tiny dataset with a
halo of 800 km forbade all splits below level 6, for every dataset.

Splitting all 128 empty tiles of a bucket by 4 levels made 32,768 leaves, and a tiny job and ingest there took 4 to 5 s instead
of 0.2. Splitting ahead of the data is useful, so it is not forbidden, nor kept for a second token. It stops at 4,096 added
leaves a bucket, an eighth of that case. Tiles with 1 MiB for each child may always be split.

The holder that cannot cut a child cancels the split itself. Telling the steward would have needed a new message, and every
holder would fail alike. It remembers the piece, so that it does not cut it again each second.

## What is left

- Copies on their way are reserved by the largest piece that the batch was ingested with. A cut piece may be larger, up to 32 MiB.
- The splitter tries a cancelled split again after 15 minutes, and may choose the same division.
