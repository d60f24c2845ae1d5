package org.trixel.protocol.rpc;

import java.time.Duration;

/**
 * A timeout that restarts whenever the request makes progress, as the user's {@code --timeout} does: it bounds a stall,
 * not the whole request. It interrupts nothing; its owner asks whether it {@link #isOver is over}. Thread-safe.
 */
public final class IdleTimeout {
    private final Duration timeout;
    private final Stopwatch sinceProgress = new Stopwatch();

    public IdleTimeout(Duration timeout) {
        this.timeout = timeout;
    }

    public void progressed() {
        sinceProgress.restart();
    }

    public Duration waited() {
        return sinceProgress.elapsed();
    }

    /** Never negative. */
    public Duration left() {
        Duration left = timeout.minus(waited());
        return left.isNegative() ? Duration.ZERO : left;
    }

    public boolean isOver() {
        return left().isZero();
    }
}
