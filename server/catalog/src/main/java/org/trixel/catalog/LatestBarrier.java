package org.trixel.catalog;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.trixel.protocol.rpc.Stopwatch;

/** Knows up to what moment the replica is sure to hold every write that was acknowledged anywhere. Thread-safe. */
final class LatestBarrier {
    private Optional<Stopwatch> age = Optional.empty();

    /** @param barrier returns once the replica has applied an entry that was proposed after it began */
    void pass(Runnable barrier) {
        Stopwatch sinceBegun = new Stopwatch();
        barrier.run();
        passed(sinceBegun);
    }

    /** Likewise, for one that may give up, and then returns false. It need not bring the records of jobs. */
    boolean tryToPass(BooleanSupplier barrier) {
        Stopwatch sinceBegun = new Stopwatch();
        boolean hasPassed = barrier.getAsBoolean();
        if (hasPassed) {
            passed(sinceBegun);
        }
        return hasPassed;
    }

    private synchronized void passed(Stopwatch sinceBegun) {
        if (!isAfter(sinceBegun, Duration.ofNanos(Long.MAX_VALUE))) {
            age = Optional.of(sinceBegun);
        }
    }

    /** Whether it began after that stopwatch was started, and at most so long ago. */
    synchronized boolean isAfter(Stopwatch moment, Duration maxAge) {
        // Read first, so that the time between the two readings counts against the barrier.
        Duration limit = Comparators.min(moment.elapsed(), maxAge);
        return age.filter(since -> since.elapsed().compareTo(limit) <= 0).isPresent();
    }
}
