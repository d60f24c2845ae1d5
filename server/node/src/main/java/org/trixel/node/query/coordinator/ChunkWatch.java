package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Obstacle;

/**
 * Follows the frames of all the mergers that work on one chunk, to tell when none of them gets on. Thread-safe.
 */
final class ChunkWatch {
    /** A hedge that lacks what the first merger lacks has said so by then. */
    private static final Duration PROBATION = Duration.ofSeconds(3);

    private final Stopwatch idle = new Stopwatch();
    private final AtomicInteger beingDelivered = new AtomicInteger();
    private volatile Optional<Obstacle> obstacle = Optional.empty();

    Consumer<JobFrame> following(Consumer<JobFrame> receiver) {
        return frame -> {
            if (frame.getProgress().hasObstacle()) {
                obstacle = Optional.of(frame.getProgress().getObstacle());
                receiver.accept(frame);
                return;
            }
            obstacle = Optional.empty();
            beingDelivered.incrementAndGet();
            try {
                receiver.accept(frame);
            } finally {
                idle.restart();
                beingDelivered.decrementAndGet();
            }
        };
    }

    /** A hedge begins by repeating work, which must not restart the job's timeout. Its signs count only if they last. */
    static Consumer<JobFrame> onProbation(Consumer<JobFrame> receiver) {
        IdleTimeout probation = new IdleTimeout(PROBATION);
        return frame -> {
            if (frame.getProgress().hasObstacle()) {
                probation.progressed();
            } else if (!frame.hasProgress() || probation.isOver()) {
                receiver.accept(frame);
            }
        };
    }

    /** The time that a client takes to read is no standstill. */
    boolean hasStoodStillFor(Duration time) {
        return beingDelivered.get() == 0 && idle.elapsed().compareTo(time) >= 0;
    }

    /** What a merger has said that it waits for, if nothing has come since. */
    Optional<Obstacle> obstacle() {
        return obstacle;
    }
}
