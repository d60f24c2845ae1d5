package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Delays repair and sweeping on a node that has just started, until it has joined the catalog or a limit has passed.
 * Before that, maintenance would work from a stale catalog, and take the processor time that joining needs.
 * Thread-safe.
 */
public final class MaintenanceDelay {
    /** Repair and sweeping must go on without a catalog too. */
    public static final Duration MAX_HOLD = Duration.ofSeconds(15);

    private static final Duration POLL = Duration.ofMillis(250);

    private final BooleanSupplier isNeeded;
    private final Duration maxHold;
    private final LocalHealth health;
    private final Stopwatch holding = new Stopwatch();
    private volatile boolean isLifted;

    /**
     * @param isNeeded once it is false, nothing is ever held again
     * @param health stretches {@code maxHold}
     */
    public MaintenanceDelay(BooleanSupplier isNeeded, Duration maxHold, LocalHealth health) {
        this.isNeeded = isNeeded;
        this.maxHold = maxHold;
        this.health = health;
    }

    public void awaitLifted() {
        while (holds()) {
            InterruptibleWaits.sleep(POLL);
        }
    }

    boolean holds() {
        if (!isLifted && (holding.elapsed().compareTo(health.stretch(maxHold)) >= 0 || !isNeeded.getAsBoolean())) {
            isLifted = true;
        }
        return !isLifted;
    }
}
