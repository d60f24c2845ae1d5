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
 * Some loops, written twice: plainly, and with the Vector API. Until the JIT has optimised the second kind, they make an
 * object of every vector and are fifty times slower. So callers get the plain ones at first. Once those are in real use,
 * a thread rehearses the others, and they take over when a rehearsal allocates nothing. On a processor that lacks an
 * instruction they need, that is never.
 *
 * <p>The property {@code trixel.vectors} may say {@code never} or {@code always} instead. Tests say {@code either},
 * which changes between the two all the time.
 */
public final class VectorKernels<T> {
    private static final String POLICY = System.getProperty("trixel.vectors", "");
    private static final boolean ALTERNATES = POLICY.equals("either");
    private static final boolean IS_FORCED = ALTERNATES || POLICY.equals("always");
    private static final int USES_BEFORE_REHEARSAL = 5_000;
    private static final int RUNS_BETWEEN_PAUSES = 20;

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Rehearsals take turns, and rest after each. On one core they would starve the compiler that they wait for. */
    private static final Semaphore TURNS = new Semaphore(Math.max(1, CORES - 1), true);

    private static final double REST_PER_RUN = 3.0 / (CORES * CORES);

    /** The pauses leave the processor to the compiler, and grow, so that it has some minutes in all. */
    private static final Duration PAUSE_GROWTH = Duration.ofNanos(100_000);

    private static final int MAX_PAUSES = 2_000;

    private final T plain;
    private final Supplier<T> vectorised;
    private final Function<T, Runnable> rehearsal;
    private final AtomicBoolean hasStarted = new AtomicBoolean(POLICY.equals("never") || IS_FORCED);
    private volatile T best;
    /** Counts may be lost between threads, which only delays the rehearsal. */
    private int uses;

    /**
     * @param vectorised must be a lambda, since a constructor reference would load its class too early
     * @param rehearsal gives a task that takes every branch of the loops on a few hundred cells, and allocates nothing
     */
    public VectorKernels(T plain, Supplier<T> vectorised, Function<T, Runnable> rehearsal) {
        this.plain = plain;
        this.vectorised = vectorised;
        this.rehearsal = rehearsal;
        best = IS_FORCED && VectorModule.isUsable() ? vectorised.get() : plain;
    }

    /** To be asked again for each frame or so. The answer may change at any time, so both must keep the same state. */
    public T best() {
        if (ALTERNATES) {
            return ++uses * 0x9E3779B9 < 0 ? plain : best;
        }
        if (!hasStarted.get() && ++uses > USES_BEFORE_REHEARSAL && hasStarted.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("vector-rehearsal").start(this::rehearse);
        }
        return best;
    }

    private void rehearse() {
        if (!VectorModule.isUsable()) {
            return;
        }
        T candidate = vectorised.get();
        Runnable task = rehearsal.apply(candidate);
        for (int pauses = 0; pauses < MAX_PAUSES; pauses++) {
            if (takeTurn(task)) {
                best = candidate;
                return;
            }
            LockSupport.parkNanos(PAUSE_GROWTH.toNanos() * pauses);
        }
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
