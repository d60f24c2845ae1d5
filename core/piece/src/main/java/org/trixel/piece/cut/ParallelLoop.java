package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Fork-join parallelism for the {@link PieceCutter}, on the common pool. Work on too few cells to be worth handing over
 * runs on the calling thread.
 */
final class ParallelLoop {
    private static final int MIN_CELLS = 1 << 16;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final boolean isSpread;
    private final List<ForkJoinTask<?>> started = new ArrayList<>();

    /** For tasks on so many cells in all. Not thread-safe. */
    ParallelLoop(long cells) {
        isSpread = isWorthSpreading(cells);
    }

    void start(Runnable task) {
        if (isSpread) {
            started.add(ForkJoinTask.adapt(task).fork());
        } else {
            task.run();
        }
    }

    /** Starting with the last lets this thread take back those that no other has begun. */
    void awaitAll() {
        started.reversed().forEach(ForkJoinTask::join);
    }

    /** Runs a task on up to so many threads, this one too. Returns or throws only when all have ended. */
    static void alongside(int threads, long cells, Runnable task) {
        ParallelLoop others = new ParallelLoop(cells);
        for (int thread = 1; others.isSpread && thread < Math.min(threads, CORES); thread++) {
            others.start(task);
        }
        try {
            task.run();
        } finally {
            others.started.reversed().forEach(ForkJoinTask::quietlyJoin);
        }
        others.awaitAll();
    }

    /** The numbers from 0 up to {@code count}, for work on so many cells in all. */
    static IntStream range(int count, long cells) {
        IntStream range = IntStream.range(0, count);
        return isWorthSpreading(cells) ? range.parallel() : range;
    }

    /** Joins the results in order. */
    static <T> List<T> collect(int count, long cells, IntFunction<List<T>> task) {
        List<T> all = new ArrayList<>();
        range(count, cells).mapToObj(task).toList().forEach(all::addAll);
        return all;
    }

    private static boolean isWorthSpreading(long cells) {
        return CORES > 1 && cells >= MIN_CELLS;
    }
}
