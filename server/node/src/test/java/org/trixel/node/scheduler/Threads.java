package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;

/** Callers that a test starts one by one, and cancels as a node does: by interrupting them. */
public final class Threads implements AutoCloseable {
    public static final long SMALL = 1_000_000;
    public static final long LARGE = 10_000_000_000L;

    private final List<Thread> started = new ArrayList<>();

    /** Returns once the caller has come so far that the condition holds. */
    public Thread start(Runnable caller, BooleanSupplier condition) {
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                caller.run();
            } catch (TrixelException _) {
                // Cancelled.
            }
        });
        started.add(thread);
        until(condition);
        return thread;
    }

    public static void until(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            InterruptibleWaits.sleep(Duration.ofMillis(1));
        }
    }

    public static void await(CountDownLatch latch) {
        try {
            latch.await();
        } catch (InterruptedException _) {
            throw TrixelException.interrupted();
        }
    }

    static void untilCancelled() {
        await(new CountDownLatch(1));
    }

    static void cancel(Thread thread) {
        thread.interrupt();
        until(() -> !thread.isAlive());
    }

    public void awaitAll() {
        until(() -> started.stream().noneMatch(Thread::isAlive));
    }

    @Override
    public void close() {
        started.forEach(Thread::interrupt);
        awaitAll();
    }
}
