package org.trixel.client;

import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Ends a call to a coordinator that lacks cells because it is cut off, so that the client fails over. A confirmed job
 * needs no catalog, so such a node would wait for the whole timeout. It asks in the background, and for one thread.
 */
final class CutOffWatch implements AutoCloseable {
    private final TaskGroup background = new TaskGroup(1);
    private final BooleanSupplier isCutOff;
    private @Nullable Future<Boolean> answer;

    CutOffWatch(BooleanSupplier isCutOff) {
        this.isCutOff = isCutOff;
    }

    /** The coordinator has said that it waits for cells. */
    void suspect() {
        check();
        if (answer == null || answer.isDone()) {
            answer = background.compute(isCutOff::getAsBoolean);
        }
    }

    void check() {
        if (answer != null && answer.isDone() && InterruptibleWaits.join(answer)) {
            throw new TrixelException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "The job's coordinator lacks some of its cells, and is cut off from the other nodes. Try again.");
        }
    }

    @Override
    public void close() {
        background.close();
    }
}
