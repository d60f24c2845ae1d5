package org.trixel.protocol.rpc;

import io.grpc.CallOptions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A limit on the time that one call may make no progress, though its node answers pings. Progress is a reply, or a slice
 * of a paced message. The caller's looks are counted rather than timed, so that a pause of its own process is not held
 * against the callee. Thread-safe.
 */
public final class StallLimit {
    private static final CallOptions.Key<StallLimit> OPTION = CallOptions.Key.create("stall-limit");

    private final Duration limit;
    private final Runnable onProgress;
    private final AtomicLong quietLooks = new AtomicLong();
    private volatile boolean wasReached;
    private Optional<DelayTimer> timer = Optional.empty();

    public StallLimit(Duration limit) {
        this(limit, () -> {});
    }

    public StallLimit(Duration limit, Runnable onProgress) {
        this.onProgress = onProgress;
        this.limit = limit;
    }

    public static StallLimit none() {
        return new StallLimit(Duration.ofDays(3650));
    }

    /** Likewise, for a call whose node is pinged only after each of this timer's delays without a reply. */
    public static StallLimit noneWatchedBy(DelayTimer timer) {
        StallLimit none = none();
        none.timer = Optional.of(timer);
        return none;
    }

    Optional<DelayTimer> timer() {
        return timer;
    }

    /** For a channel that sees the parts of a message pass. */
    public static Runnable progressOf(CallOptions call) {
        StallLimit limit = call.getOption(OPTION);
        return limit == null ? () -> {} : limit::progressed;
    }

    /** Whether it has ended its call. */
    public boolean wasReached() {
        return wasReached;
    }

    /** Applies to work in this process, which shows no progress. Work that stalls is interrupted, and not waited for. */
    public <T> T await(String node, LocalHealth health, Supplier<T> work) {
        FutureTask<T> task = new FutureTask<>(work::get);
        Semaphore ended = new Semaphore(0);
        Thread.startVirtualThread(() -> {
            task.run();
            ended.release();
        });
        try {
            while (!InterruptibleWaits.tryAcquire(ended, NodeConnection.QUIET)) {
                check(node, health);
            }
            return InterruptibleWaits.join(task);
        } finally {
            task.cancel(true);
        }
    }

    CallOptions addTo(CallOptions call) {
        return call.withOption(OPTION, this);
    }

    void progressed() {
        quietLooks.set(0);
        onProgress.run();
    }

    /** To be called each time that the call has had no reply for {@link NodeConnection#QUIET}. */
    void check(String node, LocalHealth health) {
        Duration quiet = NodeConnection.QUIET.multipliedBy(quietLooks.incrementAndGet());
        if (quiet.compareTo(health.stretch(limit)) >= 0) {
            wasReached = true;
            throw RpcFailures.unreachable(node, "a call has made no progress for %d s".formatted(quiet.toSeconds()));
        }
    }
}
