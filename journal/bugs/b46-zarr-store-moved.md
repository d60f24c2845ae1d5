# B46: a Zarr store that was moved during its ingest was stored as missing

**How it showed.** A store of 15,552,000 values was ingested again, and moved meanwhile. The ingest exited with 0 and replaced all 60 steps, and nine tenths of the values were then missing.
So were chunks that were links to nothing, and nested chunks whose metadata gave no separator.

**Found by** an independent tester of the clients.

**Cause.** Each chunk is opened by its path, and Zarr's rule is that an absent one holds the fill value.

**Fix.** `ChunkFiles` looks why a chunk is absent. It refuses the store if the array's folder is gone or is another, if the nearest folder has changed since the array was opened, if there is a link to nothing,
or if the chunk is there under the other separator. A chunk that was gone before the store was opened still cannot be told from one that was never written.
Nor can one that is removed within the lag of a file server's clock.

An independent tester of that fix found that chunks which were present went unchecked. A rolling store that was swapped for its next edition meanwhile was stored half from each, under the old times:
54 of 60 days held another day's values. So the folder is now checked for every chunk, and so is the chunk's own time.
That time is the file system's own (`ctime`), so a copy that brings old times with it is noticed, and one that brings times in the future is not refused.

Another tester showed the same for the other formats: a `latest.nc` that was written again in place had 70 of 100 days stored under the wrong times. `FileEdition` now compares a file's size and time after every read.
A file that is replaced by a rename is still read whole, as it was.

**Tests.** `ChunkFilesTest`; `FileReadersTest.aFileThatIsWrittenAgainWhileItIsReadIsRefused`.

**Cost.** A few `stat` calls for each chunk, which were not timed. A store or file that is being written to is refused, and so is a store whose files get other owners, modes or links meanwhile.
So may a sound one that has just been written to a file server whose clock is ahead, if a chunk's time passes during the ingest. It is taken once those times have passed.
To tell that from a change would take the times of all chunks of all arrays when the store is opened, which can be millions, to save a retry.
