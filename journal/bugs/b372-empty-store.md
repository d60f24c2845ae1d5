# B372: an empty Zarr store was passed over unnamed

An independent check found it. Two years of three were stored, with exit 0.

**Cause.** A folder without files gave nothing to judge.

**Fix.** Such a folder is listed. It is refused if it is named like a store, and is otherwise a stray.

**Test.** `FileListingTest.aStoreWhoseCopyFailedIsNoStrayAndAnEmptyFolderIsOne`.
