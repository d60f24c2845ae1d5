package org.trixel.node.work;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;

/**
 * Shares the cores among jobs, a slice of a few milliseconds at a time. All heavy computing goes through here, so that
 * virtual threads, which are never preempted, stay free to answer pings.
 *
 * <p>It is fair queueing: the share that has been charged least runs next. Small jobs are charged less for the same
 * time, so they overtake large ones; but every share is charged something, so none starves.
 */
public final class Cpu implements AutoCloseable {
    private static final double LARGE_JOB_CELLS = 1e9;
    private static final double LOWEST_PRICE = 1e-4;

    /** Beside the 50 large jobs of a busy site, upkeep can get a third of the time. Small jobs still overtake it. */
    private static final double UPKEEP_PRICE = 0.04;

    private static final Duration SLICE = Duration.ofMillis(10);
    private static final int MOST_ITEMS_A_SLICE = 256;

    /** One job's claim on this node's cores. */
    public static final class Share {
        private final double price;
        private double charged;

        public Share(long jobCells) {
            this(Math.clamp(Math.pow(jobCells / LARGE_JOB_CELLS, 2), LOWEST_PRICE, 1));
        }

        private Share(double price) {
            this.price = price;
        }
    }

    private record Slice(Share share, FutureTask<?> work) {}

    private static final Comparator<Slice> NEXT = Comparator.<Slice>comparingDouble(slice -> slice.share.charged)
            .thenComparingDouble(slice -> slice.share.price);

    private final int cores;
    private final Share upkeep = new Share(UPKEEP_PRICE);
    private final ExecutorService threads;
    private final List<Slice> waiting = new ArrayList<>();
    /** What the last slice to start had been charged. A share that was idle starts from here, with no credit saved up. */
    private double level;

    public Cpu(int cores) {
        this.cores = cores;
        threads = Executors.newFixedThreadPool(
                cores, Thread.ofPlatform().name("cpu-", 0).daemon().factory());
    }

    public int cores() {
        return cores;
    }

    /** Whether even small jobs queue here. Then nodes are late because all are busy, and work done twice does harm. */
    public synchronized boolean isSwamped() {
        return waiting.stream()
                        .filter(slice -> slice.share.price < UPKEEP_PRICE)
                        .count()
                > 2L * cores;
    }

    /** The one share of all work that is no job's: ingests, repairs and halos. Lost copies must not wait for a lull. */
    public Share upkeep() {
        return upkeep;
    }

    /**
     * Does many small pieces of work in order, and hands each result to {@code use} on this thread. They share slices,
     * since on a busy node each slice first waits for another's to end.
     */
    public <T> void computeEach(Share share, int count, IntFunction<T> work, ObjIntConsumer<T> use) {
        for (int next = 0; next < count; ) {
            int first = next;
            List<T> results = compute(share, () -> {
                List<T> some = new ArrayList<>();
                Patience slice = new Patience(SLICE);
                do {
                    some.add(work.apply(first + some.size()));
                } while (first + some.size() < count && some.size() < MOST_ITEMS_A_SLICE && !slice.isOver());
                return some;
            });
            for (T result : results) {
                use.accept(result, next++);
            }
        }
    }

    /** Blocks until the work is done. If this thread is interrupted so is the work, whose state is then unusable. */
    public <T> T compute(Share share, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        synchronized (this) {
            share.charged = Math.max(share.charged, level);
            waiting.add(new Slice(share, task));
        }
        threads.execute(this::runNext);
        try {
            return Waits.join(task);
        } finally {
            task.cancel(true);
        }
    }

    public void run(Share share, Runnable work) {
        compute(share, Executors.callable(work));
    }

    private void runNext() {
        Slice slice;
        synchronized (this) {
            slice = Collections.min(waiting, NEXT);
            waiting.remove(slice);
            level = Math.max(level, slice.share.charged);
        }
        long start = System.nanoTime();
        slice.work.run();
        synchronized (this) {
            slice.share.charged += (System.nanoTime() - start) * slice.share.price;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
