package org.trixel.node.wan;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Measures the delay that this node's own threads add to a round trip, as the moving average of its pings to itself.
 * Those pass through the same threads as any ping, but over no link. A {@link WanLink} subtracts this delay, so that a
 * machine that is short of processors is not mistaken for a congested link. Thread-safe.
 */
final class LocalLatency {
    private static final Duration MIN_GAP = Duration.ofMillis(100);
    /** So a node that is seldom asked seldom pings. */
    private static final int READINGS_PER_PING = 3;
    /** One long pause must not hide a queue for seconds after it. */
    private static final Duration MAX_DELAY = Duration.ofMillis(200);
    /** What every ping takes, and a link's usual round trip therefore includes. */
    private static final Duration IDLE = Duration.ofMillis(1);

    private static final int PINGS_AVERAGED = 4;

    private final Supplier<Duration> clock;
    private final Supplier<CompletableFuture<?>> pingSelf;
    private long meanNanos;
    private long pingedAtNanos;
    private int readings;
    private boolean isPinging;

    LocalLatency(Supplier<Duration> clock, Supplier<CompletableFuture<?>> pingSelf) {
        this.clock = clock;
        this.pingSelf = pingSelf;
    }

    /** Does not wait, but may start the next measurement. */
    synchronized Duration read() {
        long now = clock.get().toNanos();
        if (!isPinging && ++readings >= READINGS_PER_PING && now - pingedAtNanos >= MIN_GAP.toNanos()) {
            isPinging = true;
            readings = 0;
            pingedAtNanos = now;
            var _ = pingSelf.get().whenComplete((_, failure) -> ended(failure == null));
        }
        return Duration.ofNanos(meanNanos);
    }

    private synchronized void ended(boolean wasAnswered) {
        long delay = clock.get().minus(IDLE).toNanos() - pingedAtNanos;
        meanNanos += ((wasAnswered ? Math.clamp(delay, 0, MAX_DELAY.toNanos()) : 0) - meanNanos) / PINGS_AVERAGED;
        isPinging = false;
    }
}
