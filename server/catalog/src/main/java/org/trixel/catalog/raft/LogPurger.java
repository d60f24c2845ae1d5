package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Raft log compaction, by number of entries and by bytes. {@link RatisStateMachine} calls it as it applies entries,
 * which keeps a voter's log within about twice its {@link LogRetention}. It waits for no other voter, since a dead one
 * must not make the log grow for ever. For the thread that applies entries.
 */
final class LogPurger {
    /** After a start Ratis replays all since the checkpoint, at up to a millisecond each, before a leader takes writes. */
    private static final int MAX_ENTRIES_REPLAYED = 500;

    private final LogRetention retention;
    private final Path folder;
    private long entriesSinceCheckpoint;
    private long entriesSincePurge;
    private long bytesSincePurge;

    /** A voter that is restarted often would otherwise never count far enough. */
    private boolean isJustStarted = true;

    LogPurger(LogRetention retention, Path folder) {
        this.retention = retention;
        this.folder = folder;
    }

    void countEntry(long bytes) {
        entriesSinceCheckpoint++;
        entriesSincePurge++;
        bytesSincePurge += bytes;
    }

    /** True once for each checkpoint that is due. */
    boolean takeCheckpointTurn() {
        boolean isTurn = entriesSinceCheckpoint >= MAX_ENTRIES_REPLAYED || hasSurplus();
        entriesSinceCheckpoint = isTurn ? 0 : entriesSinceCheckpoint;
        return isTurn;
    }

    private boolean hasSurplus() {
        return entriesSincePurge >= retention.entries() || bytesSincePurge >= retention.bytes();
    }

    boolean isDue() {
        return isJustStarted || hasSurplus();
    }

    /** @param checkpoint the index up to which the replica is durable */
    void purge(RaftLog log, long checkpoint) throws IOException {
        long lastSurplus = Math.max(log.getNextIndex() - 1 - retention.entries(), lastSurplusByBytes());
        var _ = log.purge(Math.min(checkpoint, lastSurplus));
        isJustStarted = false;
        entriesSincePurge = 0;
        bytesSincePurge = 0;
    }

    private long lastSurplusByBytes() throws IOException {
        long bytes = 0;
        for (LogSegmentFile segment : LogSegmentFile.in(folder).reversed()) {
            // Of a file that Ratis has just renamed or deleted this is 0, which only keeps more.
            bytes += segment.path().toFile().length();
            if (bytes >= retention.bytes()) {
                return segment.first() - 1;
            }
        }
        return RaftLog.INVALID_LOG_INDEX;
    }
}
