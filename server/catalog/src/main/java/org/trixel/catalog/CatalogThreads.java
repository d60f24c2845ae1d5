package org.trixel.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;

/**
 * The thread pool of one node's catalog. It runs the background loops that {@link RatisCatalog} starts, retries a
 * loop's step after an unexpected failure, and calls the change listeners. The threads are platform threads, since
 * virtual ones would queue behind scans that never yield.
 */
final class CatalogThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogThreads.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    interface Step {
        void run() throws InterruptedException, IOException;
    }

    private final ExecutorService threads;
    private final Consumer<TrixelException> onFatal;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Semaphore changes = new Semaphore(0);

    /** The failures that were logged lately. A step may fail in the same way for days, as on a full disk. */
    private final Cache<String, Boolean> logged = CacheBuilder.newBuilder()
            .maximumSize(100)
            .expireAfterWrite(Duration.ofHours(1))
            .build();

    CatalogThreads(Member self, Consumer<TrixelException> onFatal) {
        this.threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("catalog-" + self + "-", 0).factory());
        this.onFatal = onFatal;
    }

    ExecutorService threads() {
        return threads;
    }

    /**
     * Runs a step over and over, until the catalog closes or the step throws a {@link TrixelException}, which stops the
     * node.
     */
    void repeat(Step step) {
        threads.execute(() -> {
            try {
                while (!threads.isShutdown()) {
                    runOrPause(step);
                }
            } catch (TrixelException e) {
                // On a thread of its own, since whoever is told will close the catalog, which waits for this one.
                Thread.ofPlatform().start(() -> onFatal.accept(e));
            } catch (InterruptedException _) {
                // Closed.
            }
        });
    }

    synchronized void listen(Runnable listener) {
        listeners.add(listener);
        if (listeners.size() == 1) {
            repeat(this::tellListeners);
        }
    }

    void announceChange() {
        changes.drainPermits();
        changes.release();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(threads, CLOSE_TIMEOUT);
    }

    private void runOrPause(Step step) throws InterruptedException {
        try {
            step.run();
        } catch (TrixelException e) {
            throw e;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // The heap is shared with scans, and a node without these threads would never recover.
            if (!threads.isShutdown()) {
                logIfNew(e);
                Thread.sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    private void logIfNew(Throwable failure) {
        if (logged.asMap().putIfAbsent(failure.toString(), true) == null) {
            LOG.warn("The catalog will try again after a failure, and log it at most once an hour.", failure);
        }
    }

    private void tellListeners() throws InterruptedException {
        changes.acquire();
        for (Runnable listener : listeners) {
            try {
                listener.run();
            } catch (RuntimeException e) {
                LOG.warn("A listener to the catalog failed.", e);
            }
        }
    }
}
