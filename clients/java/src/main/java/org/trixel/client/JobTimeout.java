package org.trixel.client;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Durations;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Obstacle;

/**
 * The one idle timeout that covers every wait on a job's path, at whatever node and through every failover. Only a part
 * of the result, or a node's sign that the job advances, restarts it. For one thread.
 */
final class JobTimeout {
    /**
     * Signs come a second or two after the progress that they report, and a node's own error says more than this one.
     * It counts from when the timeout is noticed, so a client that was suspended first reads what came meanwhile.
     */
    static final Duration GRACE = Duration.ofSeconds(5);

    private final Duration timeout;
    private final Duration grace;
    private final DoubleSupplier stretch;
    private final IdleTimeout idleTimeout;
    private @Nullable Stopwatch overdue;
    private @Nullable Obstacle obstacle;

    /** @param stretch by how much a shortage of processors lengthens the grace */
    JobTimeout(Duration timeout, Duration grace, DoubleSupplier stretch) {
        this.timeout = timeout;
        this.grace = grace;
        this.stretch = stretch;
        idleTimeout = new IdleTimeout(timeout);
    }

    void progressed() {
        idleTimeout.progressed();
        overdue = null;
    }

    /** A node tells of each obstacle once, so the last is kept while other chunks advance. */
    void waitsFor(Obstacle obstacle) {
        this.obstacle = obstacle;
    }

    boolean isOver() {
        if (overdue == null && idleTimeout.isOver()) {
            overdue = new Stopwatch();
        }
        return overdue != null && overdue.elapsed().compareTo(LocalHealth.stretch(grace, stretch.getAsDouble())) >= 0;
    }

    TrixelException error() {
        if (obstacle == null) {
            return new TrixelException(
                    ErrorCode.OVERLOADED,
                    "The job has made no progress for %s. Its nodes may be too busy, or hung: see 'trixel status', try"
                            + " again later, or allow a longer --timeout.",
                    Durations.format(timeout.toMillis()));
        }
        return new TrixelException(
                obstacle.getIsData() ? ErrorCode.DATA_UNAVAILABLE : ErrorCode.OVERLOADED, "%s", obstacle.getMessage());
    }
}
