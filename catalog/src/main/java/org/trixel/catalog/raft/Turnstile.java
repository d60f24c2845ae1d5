package org.trixel.catalog.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Lets Raft messages into Ratis one at a time. Ratis checks an append under its lock but adds it to the log outside, and
 * a healed network delivers old and new streams at once. Then two appends collide, or a vote is given between an
 * append's check and its entries. A turn does not include the sync, so appends still share those.
 */
final class Turnstile implements ServerInterceptor {
    private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SYNC_POLL = Duration.ofMillis(2);

    private final Lock turn = new ReentrantLock(true);
    private final Supplier<Optional<RaftLog>> log;

    /** @param log empty unless Ratis has it open */
    Turnstile(Supplier<Optional<RaftLog>> log) {
        this.log = log;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (!refused) {
                    inTurn(() -> admit(message));
                }
            }

            private void admit(Q message) {
                refused = message instanceof AppendEntriesRequestProto append && !awaitSyncOfRepeats(append);
                if (refused) {
                    call.close(Status.UNAVAILABLE.withDescription("The log is not synced yet"), new Metadata());
                } else {
                    super.onMessage(message);
                }
            }

            /** This is where a call of one message, such as a request for a vote, is served. */
            @Override
            public void onHalfClose() {
                if (!refused) {
                    inTurn(super::onHalfClose);
                }
            }
        };
    }

    private void inTurn(Runnable step) {
        turn.lock();
        try {
            step.run();
        } finally {
            turn.unlock();
        }
    }

    /**
     * Ratis acknowledges at once the entries that it is sent again, even if they are still on their way to the disk.
     *
     * @return false if they do not get there in time
     */
    private boolean awaitSyncOfRepeats(AppendEntriesRequestProto append) {
        RaftLog open = append.getEntriesCount() == 0 ? null : log.get().orElse(null);
        if (open == null) {
            return true;
        }
        TermIndex last = open.getLastEntryTermIndex();
        if (last == null || append.getEntries(0).getIndex() > last.getIndex()) {
            return true;
        }
        long start = System.nanoTime();
        while (open.getFlushIndex() < last.getIndex()) {
            if (System.nanoTime() - start > SYNC_TIMEOUT.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(SYNC_POLL);
        }
        return true;
    }
}
