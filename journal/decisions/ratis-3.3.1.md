# Ratis 3.3.1, and the folder of the log

**The problem.** A leader was stopped at entry N, and its successor purged all before N+1. On its return it was told to install a snapshot, answered that it was at N already, and was never sent an entry (RATIS-2500).
Its node still served, as a learner, so the catalog stopped one failure earlier than promised. Real nodes needed 20,000 writes to show it. `SnapshotNoticeTest.aLeaderThatReturnsAfterAPurgeMakesAMajorityAgain` needs 60.

**The options** were to override `shouldInstallSnapshot` in our appender, or to upgrade. We upgraded, and read the whole difference of the two releases' sources: 15 Java files.

| change in Ratis | for us |
|---|---|
| `LogAppender` sends entries to a follower whose snapshot ends just before the log. | The fix. |
| A failure to read or write `raft-meta.conf` is thrown, where it was logged. The first seats are kept in a new file, `raft-meta.bootstrap`. | **A new trap.** On a full disk Ratis renames an empty file into place, and would now never start on it. For a lone node that is the end. We remove such a file before the start (`DamagedFilesTest`). |
| Closing the log wakes its writer. | A stop no longer waits for that thread's poll of one second. The deadlock that `CacheEviction` avoids is elsewhere. |
| Server credentials, commands in data streams, the retention of snapshot files. | We use none. |

We had hoped to delete workarounds. None of the code that they work round has changed, so all stay. `ratis-metrics-default` did not resolve at 3.3.1, and stays at 3.3.0.

## Syncing the folder

Ratis syncs a file's bytes but never its folder. By POSIX, a loss of power may then undo the renaming that stores a vote, or lose a new segment. We have seen no such loss.
A sync of the folder with every sync of the log would add a second sync to each write. So `LogFolderSync` lists the folder before each, and syncs it only if the names differ or the log was truncated.
The folder's modification time would be cheaper to read, but it moves only every few milliseconds. A vote is synced before the first message that follows it leaves the node.
