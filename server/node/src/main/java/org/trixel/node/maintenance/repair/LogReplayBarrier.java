package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Holds repair back while a node that has just started replays the catalog's log. Repair would otherwise scan by every
 * old tile map in turn, and ask for pieces that are long gone. The barrier also opens while the replay makes no
 * progress, as when the catalog is unreachable, and after a time limit. It is needed beside {@code MaintenanceDelay},
 * whose limit is seconds, because a replay may take minutes. Thread-safe.
 */
final class LogReplayBarrier {
    static final Duration MAX_HOLD = Duration.ofMinutes(3);

    private static final Duration STANDSTILL = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(100);

    private final BooleanSupplier isReady;
    private final LongSupplier logIndex;
    private final IdleTimeout holding;
    private IdleTimeout moving = new IdleTimeout(Duration.ZERO);
    private long seenIndex;
    private boolean hasBeenReady;

    LogReplayBarrier(BooleanSupplier isReady, LongSupplier logIndex, Duration maxHold) {
        this.holding = new IdleTimeout(maxHold);
        this.isReady = isReady;
        this.logIndex = logIndex;
        seenIndex = logIndex.getAsLong();
    }

    void awaitOpen() {
        while (!isOpen()) {
            InterruptibleWaits.sleep(POLL);
        }
    }

    synchronized boolean isOpen() {
        hasBeenReady = hasBeenReady || isReady.getAsBoolean();
        long index = logIndex.getAsLong();
        if (index != seenIndex) {
            seenIndex = index;
            moving = new IdleTimeout(STANDSTILL);
        }
        return hasBeenReady || moving.isOver() || holding.isOver();
    }
}
