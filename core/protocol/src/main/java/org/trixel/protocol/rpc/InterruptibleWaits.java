package org.trixel.protocol.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.TrixelException;

/**
 * The JDK's blocking waits, without their checked exception. Work is cancelled by interrupting its thread, so an
 * interruption is thrown as a {@link TrixelException} with the code {@code CANCELLED}, and the thread's flag stays set.
 */
public final class InterruptibleWaits {
    private InterruptibleWaits() {}

    public static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    /** Null if nothing came in time. */
    public static <T> @Nullable T poll(BlockingQueue<T> queue, Duration time) {
        try {
            return queue.poll(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    public static <T> T take(BlockingQueue<T> queue) {
        try {
            return queue.take();
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    public static void acquire(Semaphore semaphore, int permits) {
        try {
            semaphore.acquire(permits);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    /** Whether a permit came in time. */
    public static boolean tryAcquire(Semaphore semaphore, Duration time) {
        try {
            return semaphore.tryAcquire(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    /** Throws what the work threw. */
    public static <T> T join(Future<T> work) {
        try {
            return work.get();
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }
}
