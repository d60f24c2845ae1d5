package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Bounds how many scans of large jobs read the disk at once. A few keep it busy. Dozens would put seconds of reads
 * before each of a small job's, and would hold all carrier threads, so that the node's calls stand still. Thread-safe.
 */
public final class DiskTurns {
    private static final int TURNS_BEYOND_THE_CORES = 3;

    /** Reads may hang, and must not keep scans from pieces that are in memory. So one more begins when none has for this long. */
    private static final Duration STANDSTILL = Duration.ofMillis(500);

    private final FairSemaphore line;

    public DiskTurns(int cores) {
        line = new FairSemaphore(cores + TURNS_BEYOND_THE_CORES);
    }

    /** @param reads should wait for nothing but the disk */
    public <T> T during(JobShare share, Supplier<T> reads) {
        try (FairSemaphore.Ticket ticket = line.join(share.user(), share.isSmall() ? 0 : 1)) {
            while (!ticket.await(STANDSTILL)) {
                line.nudge(STANDSTILL);
            }
            return reads.get();
        }
    }
}
