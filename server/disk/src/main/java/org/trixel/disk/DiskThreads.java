package org.trixel.disk;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A bulkhead: the threads that make the system calls on one disk. Nothing can end a call that hangs, so callers only wait
 * for these threads, and are all let go when the disk is {@linkplain #abandon abandoned}. Work must therefore touch no
 * memory that its caller uses again. The threads are never interrupted, and waits ignore interrupts, as a read would.
 * Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
final class DiskThreads {
    /** For the node's own folder: callers make their own calls, since the whole node is out while that disk hangs. */
    static final DiskThreads NONE = new DiskThreads(null, null);

    private static final int READERS = 16;
    private static final int IDLE_SECONDS = 10;

    private final @Nullable ThreadPoolExecutor readers;
    private final @Nullable ThreadPoolExecutor writer;
    private final Set<CompletableFuture<?>> awaited = ConcurrentHashMap.newKeySet();
    private volatile boolean isAbandoned;

    private DiskThreads(@Nullable ThreadPoolExecutor readers, @Nullable ThreadPoolExecutor writer) {
        this.readers = readers;
        this.writer = writer;
    }

    static DiskThreads start() {
        return new DiskThreads(pool("disk-read-", READERS), pool("disk-write-", 1));
    }

    /** The queue is bounded by the callers, who wait. */
    private static ThreadPoolExecutor pool(String name, int size) {
        var pool = new ThreadPoolExecutor(
                size,
                size,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    <T> T call(DiskCalls.Work<T> work) throws IOException {
        return readers == null ? work.run() : await(submit(readers, work));
    }

    /** For advice, which nobody waits for. */
    void begin(DiskCalls.Action action) {
        var _ = submit(readers, () -> {
            action.run();
            return true;
        });
    }

    /** Writes run one at a time, and never queue behind reads. */
    <T> CompletableFuture<T> beginWriting(DiskCalls.Work<T> work) {
        return submit(writer, work);
    }

    static <T> T await(CompletableFuture<T> outcome) throws IOException {
        try {
            return outcome.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw e;
            }
        }
    }

    private <T> CompletableFuture<T> submit(@Nullable Executor pool, DiskCalls.Work<T> work) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        // Before the pool can refuse it, so that either the pool or abandon() fails it.
        awaited.add(outcome);
        try {
            (pool == null ? MoreExecutors.directExecutor() : pool).execute(() -> complete(outcome, work));
        } catch (RejectedExecutionException _) {
            awaited.remove(outcome);
            outcome.completeExceptionally(lost());
        }
        return outcome;
    }

    private <T> void complete(CompletableFuture<T> outcome, DiskCalls.Work<T> work) {
        try {
            if (isAbandoned) {
                throw lost();
            }
            outcome.complete(work.run());
        } catch (IOException | RuntimeException | Error e) {
            outcome.completeExceptionally(e);
        } finally {
            awaited.remove(outcome);
        }
    }

    /** Fails all work, present and future. Never blocks. */
    void abandon() {
        if (readers != null && writer != null) {
            isAbandoned = true;
            readers.shutdown();
            writer.shutdown();
            awaited.forEach(outcome -> outcome.completeExceptionally(lost()));
        }
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Once it is abandoned, waits until its last call has returned, which may be never. */
    void awaitIdle() {
        if (readers != null && writer != null) {
            Uninterruptibles.awaitTerminationUninterruptibly(readers);
            Uninterruptibles.awaitTerminationUninterruptibly(writer);
        }
    }

    private static IOException lost() {
        return new IOException("its disk is out of use");
    }
}
