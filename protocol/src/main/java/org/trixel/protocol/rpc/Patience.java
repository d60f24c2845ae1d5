package org.trixel.protocol.rpc;

import java.time.Duration;

/** How long a request may wait without progress. Thread-safe. */
public final class Patience {
    private final Duration timeout;
    private volatile long lastProgressNanos = System.nanoTime();

    public Patience(Duration timeout) {
        this.timeout = timeout;
    }

    public void progressed() {
        lastProgressNanos = System.nanoTime();
    }

    /** Never negative. */
    public Duration left() {
        Duration left = timeout.minusNanos(System.nanoTime() - lastProgressNanos);
        return left.isNegative() ? Duration.ZERO : left;
    }

    public boolean isOver() {
        return left().isZero();
    }
}
