package org.trixel.catalog.raft.workarounds;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.ratis.statemachine.StateMachine;

/**
 * Tracks whether the Raft log has been truncated since it was last synced. Until that sync, Ratis takes a new entry for
 * synced if the one that it replaces was, and so could acknowledge an entry that is not on disk. Ratis syncs before it
 * answers only if no further entry is queued, so {@link SerialRpcInterceptor} asks this class when to hold further
 * appends back.
 */
public final class TruncationWatch implements StateMachine.DataApi {
    private static final long NONE = Long.MAX_VALUE;

    private final LongConsumer beforeTruncation;
    private final Supplier<LogFolderSync> folder;
    private volatile long firstRemoved = NONE;

    /** @param beforeTruncation told the first index to go, while that is still on the disk */
    public TruncationWatch(LongConsumer beforeTruncation, Supplier<LogFolderSync> folder) {
        this.folder = folder;
        this.beforeTruncation = beforeTruncation;
    }

    /** Since the last sync. Beyond all indices if there was no truncation. */
    public long firstRemoved() {
        return firstRemoved;
    }

    boolean hasUnsyncedReplacements(long lastInLog) {
        return lastInLog >= firstRemoved;
    }

    /** Ratis calls this as it queues a truncation. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        firstRemoved = index;
        beforeTruncation.accept(index);
        return CompletableFuture.completedFuture(null);
    }

    /** Ratis calls this as it begins a sync, and does nothing else until that has ended. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        boolean wasTruncated = firstRemoved != NONE;
        firstRemoved = NONE;
        try {
            folder.get().syncSegments(wasTruncated);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        return CompletableFuture.completedFuture(null);
    }
}
