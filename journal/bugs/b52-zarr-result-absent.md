# B52: a kill between two renames left no Zarr result

**How it showed.** A `run -o OUT.zarr` that was killed at its second rename left the earlier result only as `OUT.zarr.previous-...`.

**Found by** an independent tester of the clients.

**Cause.** No plain rename replaces a folder.

**Fix.** On Linux the two folders are exchanged in one step (`FolderSwap`). Where the system or the file system cannot, as on macOS or NFS, there are still two renames, and the earlier result can be found under that name.
By reading, a Java program that was ending could also publish the remainder of a store whose beginning had been cleaned away. That is refused now.

**Test.** `ResultFileTest.aZarrStoreIsNeverAbsentWhileItIsReplaced`.

**Cost.** Replacing a Zarr result loads the linker for native calls; not timed.
