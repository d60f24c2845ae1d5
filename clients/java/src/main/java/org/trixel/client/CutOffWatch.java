package org.trixel.client;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Obstacle;

/**
 * Ends a call to a coordinator that lacks cells because it is cut off, so that the client fails over. A confirmed job
 * needs no catalog, so such a node would wait for the whole timeout. It asks in the background, and for one thread.
 */
final class CutOffWatch implements AutoCloseable {
    /** A node tells of each obstacle once, and at that moment no other may have had the catalog either. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(3);

    private final Stopwatch quiet = new Stopwatch();
    private final TaskGroup background = new TaskGroup(1);
    private final BooleanSupplier isCutOff;
    private @Nullable Future<Boolean> answer;

    CutOffWatch(BooleanSupplier isCutOff) {
        this.isCutOff = isCutOff;
    }

    /** For each frame from the coordinator, with the obstacle that it names, if any. */
    void heard(Obstacle obstacle) {
        quiet.restart();
        check();
        if (obstacle.getIsData() && (answer == null || answer.isDone())) {
            ask();
        }
    }

    void check() {
        if (answer == null || !answer.isDone()) {
            return;
        }
        if (InterruptibleWaits.join(answer)) {
            throw new TrixelException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "The job's coordinator lacks some of its cells, and is cut off from the other nodes. Try again.");
        }
        if (quiet.elapsed().compareTo(ASK_AGAIN_AFTER) > 0) {
            ask();
        }
    }

    private void ask() {
        quiet.restart();
        answer = background.compute(isCutOff::getAsBoolean);
    }

    @Override
    public void close() {
        background.close();
    }
}
