package org.trixel.piece.simd;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Chooses at run time between a set of SIMD loops, written with the Vector API, and their scalar fallback. Both give
 * the same bits. Thread-safe.
 *
 * <p>Until the JIT has optimised the vector loops, they allocate an object for every vector and are fifty times slower.
 * So callers get the scalar loops at first. Once those are in real use, a background thread warms the vector loops up,
 * and they take over when a warm-up run allocates nothing. On a processor that lacks an instruction that they need,
 * they never do. {@link #use} tells how far that has come in this process.
 *
 * <p>The property {@code trixel.vectors} may say {@code never} or {@code always} instead. Tests say {@code either},
 * which alternates between the two kinds all the time. All three are off by default (journal/decisions/vector-module.md):
 *
 * <ul>
 *   <li>{@code never} makes a run repeatable, as the simulation needs (journal/bugs/simulation-determinism.md), and avoids a
 *       suspect loop. It gives up the vector loops' speed.
 *   <li>{@code always} and {@code either} let a short test reach the vector loops. They gain no speed, since cold loops
 *       are that much slower, so they are for tests alone.
 * </ul>
 */
public final class VectorKernels<T> {
    private static final String POLICY = System.getProperty("trixel.vectors", "");
    private static final boolean IS_OFF = POLICY.equals("never");
    private static final boolean ALTERNATES = POLICY.equals("either");
    private static final boolean IS_FORCED = ALTERNATES || POLICY.equals("always");
    private static final int USES_BEFORE_WARM_UP = 5_000;
    private static final int RUNS_BETWEEN_PAUSES = 20;

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Warm-ups take turns, and rest after each. On one core they would starve the compiler that they wait for. */
    private static final Semaphore TURNS = new Semaphore(Math.max(1, CORES - 1), true);

    private static final double REST_PER_RUN = 3.0 / (CORES * CORES);

    /** The pauses leave the processor to the compiler, and grow, so that it has some minutes in all. */
    private static final Duration PAUSE_GROWTH = Duration.ofNanos(100_000);

    private static final int MAX_PAUSES = 2_000;

    private static final WarmUpTally TALLY = new WarmUpTally();

    private final T scalar;
    private final Supplier<T> vectorised;
    private final Function<T, Runnable> warmUpTask;
    private final AtomicBoolean hasStarted = new AtomicBoolean(IS_OFF);
    private volatile T best;
    /** Counts may be lost between threads, which only delays the warm-up. */
    private int uses;

    /**
     * Calls neither function. The vector loops usually extend the scalar ones, whose static initialiser calls this, and
     * initialising a subclass from there could deadlock.
     *
     * @param vectorised must be a lambda, since a constructor reference would load its class too early
     * @param warmUpTask gives a task that takes every branch of the loops on a few hundred cells, and allocates nothing
     */
    public VectorKernels(T scalar, Supplier<T> vectorised, Function<T, Runnable> warmUpTask) {
        this.scalar = scalar;
        this.vectorised = vectorised;
        this.warmUpTask = warmUpTask;
        best = scalar;
    }

    /** Sums up all the kernels of this process. Asking does not load the Vector API. */
    public static VectorUse use() {
        return IS_OFF ? VectorUse.OFF : TALLY.use();
    }

    /** To be asked again for each frame or so. The answer may change at any time, so both must keep the same state. */
    public T best() {
        if (IS_FORCED) {
            if (!hasStarted.get()) {
                force();
            }
            return ALTERNATES && ++uses * 0x9E3779B9 < 0 ? scalar : best;
        }
        if (!hasStarted.get() && ++uses > USES_BEFORE_WARM_UP && hasStarted.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("vector-warm-up").start(this::warmUp);
        }
        return best;
    }

    /** Other callers wait, so that none of them gets the scalar loops meanwhile. */
    private synchronized void force() {
        if (!hasStarted.get() && begin()) {
            takeOver(vectorised.get());
        }
        hasStarted.set(true);
    }

    /** Returns whether the Vector API is usable. */
    private static boolean begin() {
        TALLY.noteStart();
        VectorModule.obstacle().ifPresent(TALLY::noteFailure);
        return VectorModule.isUsable();
    }

    private void takeOver(T loops) {
        best = loops;
        TALLY.noteSuccess();
    }

    private void warmUp() {
        if (!begin()) {
            return;
        }
        T candidate = vectorised.get();
        Runnable task = warmUpTask.apply(candidate);
        for (int pauses = 0; pauses < MAX_PAUSES; pauses++) {
            if (takeTurn(task)) {
                takeOver(candidate);
                return;
            }
            LockSupport.parkNanos(PAUSE_GROWTH.toNanos() * pauses);
        }
        TALLY.noteFailure("the JIT did not optimise them, perhaps because this processor lacks an instruction");
    }

    private static boolean takeTurn(Runnable task) {
        TURNS.acquireUninterruptibly();
        try {
            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long start = threads.getCurrentThreadCpuTime();
            if (allocatesNothing(task, threads)) {
                return true;
            }
            LockSupport.parkNanos((long) (REST_PER_RUN * (threads.getCurrentThreadCpuTime() - start)));
            return false;
        } finally {
            TURNS.release();
        }
    }

    private static boolean allocatesNothing(Runnable task, ThreadMXBean threads) {
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int run = 0; run < RUNS_BETWEEN_PAUSES; run++) {
            task.run();
        }
        return before >= 0 && threads.getCurrentThreadAllocatedBytes() == before;
    }
}
