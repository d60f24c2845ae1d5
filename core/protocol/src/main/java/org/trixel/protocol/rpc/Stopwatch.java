package org.trixel.protocol.rpc;

import java.time.Duration;

/** Time since a start, by a clock that is never set. Thread-safe. */
public final class Stopwatch {
    private volatile long startNanos = System.nanoTime();

    public void restart() {
        startNanos = System.nanoTime();
    }

    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
