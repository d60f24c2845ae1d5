package org.trixel.catalog.membership;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.rpc.Patience;

/**
 * Batches newcomers into one change of seats, by letting the first that is ready linger for the rest. Ratis allows one
 * change at a time, so a newcomer that misses one by a moment would wait for all of it, and then need another.
 */
final class SeatBatching {
    private final Supplier<Duration> maxLinger;
    private @Nullable Patience linger;

    SeatBatching(Supplier<Duration> maxLinger) {
        this.maxLinger = maxLinger;
    }

    /** To be called whenever a change could begin, by one thread. Returns whether it should. */
    boolean isDue(boolean anyIsReady, boolean moreAreExpected) {
        if (anyIsReady && moreAreExpected) {
            if (linger == null) {
                linger = new Patience(maxLinger.get());
            }
            if (!linger.isOver()) {
                return false;
            }
        }
        linger = null;
        return anyIsReady;
    }
}
