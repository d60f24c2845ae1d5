package org.trixel.catalog.raft.workarounds;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * A gRPC interceptor that lets Raft messages into Ratis one at a time. Ratis checks an append under its lock but adds
 * it to the log outside, and a healed network delivers old and new streams at once. Then two appends collide, or a vote
 * is given between an append's check and its entries. The lock is not held for an append's own sync, so appends still
 * share syncs. But a message that Ratis would mishandle while the log has unsynced entries first waits for those.
 */
public final class SerialRpcInterceptor implements ServerInterceptor {
    private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SYNC_POLL = Duration.ofMillis(2);

    private final Lock turn = new ReentrantLock(true);
    private final Supplier<Optional<RaftLog>> log;
    private final FlushIndex flushIndex;

    /** @param log empty unless Ratis has it open */
    public SerialRpcInterceptor(Supplier<Optional<RaftLog>> log, FlushIndex flushIndex) {
        this.log = log;
        this.flushIndex = flushIndex;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(
                new GuardedListener<>(call, next.startCall(call, headers), this::admit)) {
            @Override
            public void onMessage(Q message) {
                inTurn(() -> super.onMessage(message));
            }

            // This is where a call of one message, such as a request for a vote, is served.
            @Override
            public void onHalfClose() {
                inTurn(super::onHalfClose);
            }
        };
    }

    private Status admit(Object message) {
        return awaitSyncIfNeeded(message) ? Status.OK : Status.UNAVAILABLE.withDescription("The log is not synced yet");
    }

    private void inTurn(Runnable step) {
        turn.lock();
        try {
            step.run();
        } finally {
            turn.unlock();
        }
    }

    /** Returns false if the message has to wait for the log to be synced, and that takes too long. */
    private boolean awaitSyncIfNeeded(Object message) {
        RaftLog open = log.get().orElse(null);
        TermIndex last = open == null ? null : open.getLastEntryTermIndex();
        if (open == null || last == null || !needsSync(message, last.getIndex())) {
            return true;
        }
        long start = System.nanoTime();
        while (flushIndex.get() < last.getIndex()) {
            if (System.nanoTime() - start > SYNC_TIMEOUT.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(SYNC_POLL);
        }
        return true;
    }

    private boolean needsSync(Object message, long lastInLog) {
        return switch (message) {
            // Ratis acknowledges at once the entries that it is sent again, even if they are not on the disk yet.
            // And after a truncation that fails, it may write later entries past a gap.
            case AppendEntriesRequestProto append
            when append.getEntriesCount() > 0 ->
                append.getEntries(0).getIndex() <= lastInLog || flushIndex.isTruncating();
            // To install a snapshot, it drops the writes that are still queued.
            case InstallSnapshotRequestProto _ -> true;
            default -> false;
        };
    }
}
