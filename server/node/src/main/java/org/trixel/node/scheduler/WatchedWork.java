package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

/** Work on a thread of its own, so that its owner can look at it now and then, and stop it wherever it waits. */
public final class WatchedWork<T> implements AutoCloseable {
    private final TaskGroup thread = new TaskGroup(1);
    private final Semaphore ended = new Semaphore(0);
    private final Future<T> result;

    public WatchedWork(Supplier<T> work) {
        result = thread.compute(() -> {
            try {
                return work.get();
            } finally {
                ended.release();
            }
        });
    }

    /** Returns empty if the work still runs after so long. Throws what it threw. Gives its result only once. */
    public Optional<T> await(Duration time) {
        return InterruptibleWaits.tryAcquire(ended, time)
                ? Optional.of(InterruptibleWaits.join(result))
                : Optional.empty();
    }

    /** Interrupts the work, and returns when it has ended. */
    @Override
    public void close() {
        thread.close();
    }
}
