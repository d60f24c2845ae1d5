package org.trixel.protocol.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trixel.model.error.TrixelException;

/**
 * Structured concurrency: tasks that run on virtual threads and never outlive their group. The first failure is thrown
 * to the owner, and closing the group interrupts the tasks that still run, and waits for them. Only the owning thread
 * may call it.
 */
public final class TaskGroup implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorCompletionService<Boolean> finished = new ExecutorCompletionService<>(threads);
    private final int width;
    private int running;

    /** @param width how many tasks may run at once */
    public TaskGroup(int width) {
        this.width = width;
    }

    /** Runs the action for all items at once, and waits for them. */
    public static <T> void forEach(Collection<T> items, Consumer<T> action) {
        try (TaskGroup taskGroup = new TaskGroup(Integer.MAX_VALUE)) {
            items.forEach(item -> taskGroup.start(() -> action.accept(item)));
            taskGroup.awaitAll();
        }
    }

    /** Likewise, but ignores each {@link TrixelException}, and stops the actions that have not ended after so long. */
    public static <T> void tryEach(Collection<T> items, Duration time, Consumer<T> action) {
        Semaphore ended = new Semaphore(0);
        IdleTimeout deadline = new IdleTimeout(time);
        try (TaskGroup taskGroup = new TaskGroup(Integer.MAX_VALUE)) {
            items.forEach(item -> taskGroup.start(() -> {
                try {
                    action.accept(item);
                } catch (TrixelException _) {
                    // The caller does without this one.
                } finally {
                    ended.release();
                }
            }));
            int waiting = items.size();
            while (waiting > 0 && InterruptibleWaits.tryAcquire(ended, deadline.left())) {
                waiting--;
            }
        }
    }

    /** Works on up to {@code width} items at once, and uses the results on this thread, in the items' order. */
    public static <T, R> void inOrder(List<T> items, int width, Function<T, R> work, Consumer<R> use) {
        try (TaskGroup taskGroup = new TaskGroup(width)) {
            Queue<Future<R>> results = new ArrayDeque<>();
            for (T item : items) {
                if (results.size() == width) {
                    use.accept(InterruptibleWaits.join(results.remove()));
                }
                results.add(taskGroup.threads.submit(() -> work.apply(item)));
            }
            results.forEach(result -> use.accept(InterruptibleWaits.join(result)));
        }
    }

    /** Waits for room first. */
    public void start(Runnable task) {
        if (running == width) {
            awaitOne();
        }
        var _ = finished.submit(task, true);
        running++;
    }

    /**
     * Starts at once, whatever the width, and for any thread. Its failure is thrown only to whoever asks for its
     * result.
     */
    public <R> Future<R> compute(Supplier<R> work) {
        return threads.submit(work::get);
    }

    public void awaitAll() {
        while (running > 0) {
            awaitOne();
        }
    }

    private void awaitOne() {
        try {
            Future<Boolean> task = finished.take();
            running--;
            InterruptibleWaits.join(task);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    /** Returns when no task runs any more. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}
