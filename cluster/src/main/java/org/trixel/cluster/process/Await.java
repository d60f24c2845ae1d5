package org.trixel.cluster.process;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.trixel.model.error.TrixelException;

/** Waits for something that another process does. */
public final class Await {
    private static final Duration POLL = Duration.ofMillis(50);

    private Await() {}

    /** Returns whether the condition came to hold in time. */
    public static boolean until(Duration patience, BooleanSupplier condition) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            try {
                Thread.sleep(POLL);
            } catch (InterruptedException e) {
                throw TrixelException.interrupted();
            }
        }
        return true;
    }
}
