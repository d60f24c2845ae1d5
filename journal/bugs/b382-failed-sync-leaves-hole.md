# B382: a failed sync left a hole in a voter's log

**Found by** an independent check.

**How it showed.** After one failed sync all looked well. After a reboot the log was corrupt, and one more lost node of three left no leader.

**Cause.** Linux keeps the bytes of a failed sync in its cache, marked clean. Ratis was started again, read them, and took them for synced.

**Fix.** Before each start of Ratis, `LogSegmentFile.seal` writes the open segment again, syncs it, and only then gives it a closed name.

**Test.** `LogFilesTest.theEntriesOfASoundOpenSegmentAreWrittenAgain`.
