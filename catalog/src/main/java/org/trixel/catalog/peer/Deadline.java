package org.trixel.catalog.peer;

import java.time.Duration;

/** A timeout that has begun to run, on the clock that cannot be set. */
record Deadline(long startNanos, Duration timeout) {
    static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime(), timeout);
    }

    Duration left() {
        return timeout.minusNanos(System.nanoTime() - startNanos);
    }

    boolean hasPassed() {
        return !left().isPositive();
    }
}
