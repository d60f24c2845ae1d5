package org.trixel.catalog.raft.workarounds;

import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;

/**
 * Knows whether the log has been truncated since it was last synced. Until that sync, Ratis takes an entry for synced if
 * the one that it replaces was. It syncs before it answers only if no further entry is queued, so {@link SerialRpcInterceptor} holds
 * those back.
 */
public final class TruncationWatch implements StateMachine.DataApi {
    private static final long NONE = Long.MAX_VALUE;

    private volatile long firstRemoved = NONE;

    boolean hasUnsyncedReplacements(long lastInLog) {
        return lastInLog >= firstRemoved;
    }

    /** Ratis calls this as it queues a truncation. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        firstRemoved = index;
        return CompletableFuture.completedFuture(null);
    }

    /** Ratis calls this as it begins a sync, and does nothing else until that has ended. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        firstRemoved = NONE;
        return CompletableFuture.completedFuture(null);
    }
}
