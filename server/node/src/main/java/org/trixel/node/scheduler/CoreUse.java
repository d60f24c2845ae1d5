package org.trixel.node.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Measures a node's <em>slowness</em>: the time for which jobs hold a core, over the processor time that they get
 * meanwhile. It is 1 on a machine of its own, and rises when a host, a quota, other threads or a disk take the core
 * away. It depends neither on the job nor on the length of the queue, so nodes can be compared. Thread-safe.
 */
public final class CoreUse {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final long MIN_SAMPLE_NANOS = 400_000_000;
    private static final long MIN_HELD_NANOS = 100_000_000;
    private static final long STALE_NANOS = 10_000_000_000L;

    /** One long pause spoils two at most, and so does not move their median. */
    private static final int SAMPLES = 5;

    private final LongSupplier nanoClock;
    private final double[] samples = new double[SAMPLES];
    private int taken;
    private long sampledAt;
    private long heldNanos;
    private long runNanos;

    CoreUse(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        sampledAt = nanoClock.getAsLong();
    }

    /** The processor time of this thread, which must be no virtual one. */
    public static long threadNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    synchronized void add(long held, long run) {
        heldNanos += held;
        runNanos += run;
        long now = nanoClock.getAsLong();
        if (now - sampledAt >= MIN_SAMPLE_NANOS && heldNanos >= MIN_HELD_NANOS && runNanos > 0) {
            taken = now - sampledAt > STALE_NANOS ? 0 : taken;
            System.arraycopy(samples, 0, samples, 1, SAMPLES - 1);
            samples[0] = Math.max(1, (double) heldNanos / runNanos);
            taken = Math.min(taken + 1, SAMPLES);
            sampledAt = now;
            heldNanos = runNanos = 0;
        }
    }

    /** Zero if the node has lately done too little to tell. */
    public synchronized double slowness() {
        return taken < SAMPLES || nanoClock.getAsLong() - sampledAt > STALE_NANOS
                ? 0
                : Arrays.stream(samples).sorted().toArray()[SAMPLES / 2];
    }

    /** For when the node has recovered. */
    public synchronized void forget() {
        taken = 0;
        heldNanos = runNanos = 0;
    }
}
