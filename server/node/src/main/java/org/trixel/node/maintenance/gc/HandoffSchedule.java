package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Times the rounds of {@link HintedHandoff}. They are usually far apart. Once this node is draining and has given up
 * its last slot, the drain waits only for its hinted copies, so a round starts at once and then every two seconds.
 * Thread-safe.
 */
final class HandoffSchedule {
    private static final Duration DRAINED_PAUSE = Duration.ofSeconds(2);

    private final BooleanSupplier isDrained;
    private final Duration usualPause;
    private final Semaphore drained = new Semaphore(0);

    HandoffSchedule(BooleanSupplier isDrained, Duration usualPause) {
        this.isDrained = isDrained;
        this.usualPause = usualPause;
    }

    void noteCatalogChange() {
        if (drained.availablePermits() == 0 && isDrained.getAsBoolean()) {
            drained.release();
        }
    }

    void pause() {
        drained.drainPermits();
        if (isDrained.getAsBoolean()) {
            InterruptibleWaits.sleep(DRAINED_PAUSE);
        } else {
            var _ = InterruptibleWaits.tryAcquire(drained, usualPause);
        }
    }
}
