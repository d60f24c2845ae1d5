package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Repeats a list of steps on a background thread of its own, with a pause after each round, until it is closed. A step
 * that fails is logged, and does not hold up the next step.
 */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Thread thread;

    /** A step may fail alike for hours, as on a full disk. That is logged once. */
    private String lastFailure = "";

    public PeriodicTask(String name, Duration pause, Runnable... steps) {
        this(name, () -> InterruptibleWaits.sleep(pause), List.of(steps));
    }

    /** @param pause returns when the next round is due */
    public PeriodicTask(String name, Runnable pause, List<Runnable> steps) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (true) {
                    steps.forEach(step -> attempt(name, step));
                    pause.run();
                }
            } catch (TrixelException _) {
                // The node is stopping.
            }
        });
    }

    private void attempt(String name, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!Thread.currentThread().isInterrupted() && !e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn("The periodic task '{}' failed, and will be tried again", name, e);
            }
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
