package org.trixel.protocol.rpc;

import java.time.Duration;

/** Measures elapsed time by the monotonic clock, which setting the system's time does not affect. Thread-safe. */
public final class Stopwatch {
    private volatile long startNanos = System.nanoTime();

    public void restart() {
        startNanos = System.nanoTime();
    }

    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
