package org.trixel.catalog.raft.workarounds;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the <i>flush index</i> of Ratis's log with one that keeps this invariant: <b>up to the flush index, the disk
 * holds the same entries as the log in memory</b>, or a checkpoint that covers them. Ratis commits nothing past that index,
 * in any role, and a leader counts it as its own copy.
 *
 * <p>Ratis truncates the log in memory at once, but lowers its own index only when the files have been truncated too, and
 * never if that fails. Meanwhile a new entry passes for synced if the one that it replaces was. This index stays below
 * each truncation from the moment that it is queued until that very one has succeeded. Thread-safe.
 */
public final class FlushIndex extends RaftLogIndex implements StateMachine.DataApi {
    private final LongConsumer beforeTruncation;
    private final Supplier<LogFolderSync> folder;

    /** For each truncation that has not succeeded, the last entry that it keeps. */
    private final Queue<Long> unfinished = new PriorityQueue<>();

    private boolean truncatedSinceSync;

    /** Where Ratis keeps the writes that wait for a sync, with a second copy of the index. */
    private @Nullable Object waitingWrites;

    /** @param beforeTruncation told the first index to go, while that is still on the disk */
    public FlushIndex(LongConsumer beforeTruncation, Supplier<LogFolderSync> folder) {
        super("flushIndex", RaftLog.INVALID_LOG_INDEX);
        this.folder = folder;
        this.beforeTruncation = beforeTruncation;
    }

    /** To be called last as the state machine is initialized. It opens the log, which Ratis would do next. */
    public void install(RaftServer.Division division) {
        RaftLog log = (RaftLog) ((Supplier<?>) RatisInternals.get(RatisInternals.get(division, "state"), "log")).get();
        Object writer = RatisInternals.get(log, "fileLogWorker");
        synchronized (this) {
            waitingWrites = RatisInternals.get(writer, "writeTasks");
            super.setUnconditionally(log.getFlushIndex(), _ -> {});
        }
        RatisInternals.set(writer, "flushIndex", this);
    }

    @Override
    public synchronized long get() {
        return unfinished.isEmpty() ? super.get() : Math.min(super.get(), unfinished.element());
    }

    /** Whether the files may still have entries that the log in memory has dropped. */
    public synchronized boolean isTruncating() {
        return !unfinished.isEmpty();
    }

    /** Ratis calls this as it queues a truncation, under the lock that it also needs to commit. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        synchronized (this) {
            unfinished.add(index - 1);
        }
        beforeTruncation.accept(index);
        return CompletableFuture.completedFuture(null);
    }

    /** Ratis calls this when a truncation has succeeded, and as it installs a snapshot, which no truncation may overlap. */
    @Override
    public synchronized boolean setUnconditionally(long index, Consumer<Object> log) {
        if (unfinished.remove(index)) {
            truncatedSinceSync = true;
            // Ratis never lowers that copy, and acknowledges any write below it without a sync. None waits now, since
            // Ratis syncs before any task but a write.
            RatisInternals.set(requireNonNull(waitingWrites), "index", index);
        }
        return super.setUnconditionally(index, log);
    }

    /** Ratis calls this as it begins a sync, and does nothing else until that has ended. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        boolean wasTruncated;
        synchronized (this) {
            wasTruncated = truncatedSinceSync;
            truncatedSinceSync = false;
        }
        try {
            folder.get().syncSegments(wasTruncated);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        return CompletableFuture.completedFuture(null);
    }
}
