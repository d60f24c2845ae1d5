package org.trixel.cluster.process;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.trixel.model.error.TrixelException;

/** Polls a condition until it holds or a timeout passes. It is for events in other processes, which send no notice. */
public final class Await {
    private static final long MIN_PAUSE_MILLIS = 50;
    private static final long MAX_PAUSE_MILLIS = 500;

    /** A long wait means a busy machine, and asking takes processor time from what is awaited. */
    private static final int WAITED_PER_PAUSE = 10;

    private Await() {}

    /** Returns whether the condition came to hold in time. */
    public static boolean until(Duration timeout, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            Duration waited = Duration.ofNanos(System.nanoTime() - start);
            if (waited.compareTo(timeout) > 0) {
                return false;
            }
            try {
                Thread.sleep(Math.clamp(waited.toMillis() / WAITED_PER_PAUSE, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS));
            } catch (InterruptedException e) {
                throw TrixelException.interrupted();
            }
        }
        return true;
    }
}
