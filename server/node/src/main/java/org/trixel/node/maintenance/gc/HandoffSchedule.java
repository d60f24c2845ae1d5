package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.InterruptibleWaits;

/** When to hand hinted copies back: seldom, but at once and often when a drain waits for nothing else. Thread-safe. */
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
