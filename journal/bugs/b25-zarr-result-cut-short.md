# B25: a Zarr result was published cut short

**How it showed.** A disk that filled during the last chunk gave exit 0 and a chunk that could not be decoded, and the good result before it was deleted.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** zarr-java's `FilesystemStore` makes one call to write a file, and ignores its count. A disk that fills takes part of the bytes without an error.

**Fix.** `ZarrWriter` gives the library a store that writes until all bytes are taken, so that the next call fails. The other writes of results, segments and caches go through streams or loops, and were right.
One more was not: a command whose standard output could not be written exited 0. It now says so, and exits 1.

**Test.** `ResultFileTest.aDiskThatFillsAtAnyByteLeavesTheEarlierResult`, for all three formats. It limits the length of files, which cuts a write short as a full disk does, and needs no root.
`MainTest` sends a command's output to `/dev/full`. An independent attempt, by reading, found no other unchecked write.

**Cost.** None.
