package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.function.Supplier;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Gives small jobs priority at the disk, which itself serves reads in their order. A few scans of large jobs keep it
 * busy. Dozens would put seconds of reads before each of a small job's, and would hold all carrier threads, so that the
 * node's calls stand still. Fewer may read while small jobs keep coming, and fewer still while one of those reads, since
 * each of its reads tells it the next. See journal/decisions/small-jobs-at-ten-years.md. Thread-safe.
 */
public final class DiskTurns {
    private static final int TURNS_BEYOND_THE_CORES = 3;

    /** Reads may hang, and must not keep scans from pieces that are in memory. So one more begins when none has for this long. */
    private static final Duration STANDSTILL = Duration.ofMillis(500);

    /** However many small jobs read, a large one has a turn this often. */
    private static final Duration MAX_YIELD = Duration.ofMillis(150);

    /** For so long after a small job, another is expected. */
    private static final Duration ANTICIPATION = Duration.ofSeconds(5);

    private final int cores;
    private final FairSemaphore line;
    private int smallReaders;
    private IdleTimeout anticipation = new IdleTimeout(Duration.ZERO);

    public DiskTurns(int cores) {
        this.cores = cores;
        line = new FairSemaphore(cores + TURNS_BEYOND_THE_CORES);
    }

    /** @param reads should wait for nothing but the disk */
    public <T> T during(JobShare share, Supplier<T> reads) {
        return share.isSmall() ? atOnce(reads) : inTurn(share, reads);
    }

    private <T> T atOnce(Supplier<T> reads) {
        resize(1);
        try {
            return reads.get();
        } finally {
            resize(-1);
            if (line.held() <= cores) {
                line.nudge(MAX_YIELD);
            }
        }
    }

    private <T> T inTurn(JobShare share, Supplier<T> reads) {
        resize(0);
        try (FairSemaphore.Ticket ticket = line.join(share.user(), 1)) {
            while (!ticket.await(STANDSTILL)) {
                // The nudges move the line whatever the disk does, so this scan's turn will come.
                share.advanced();
                line.nudge(STANDSTILL);
            }
            return reads.get();
        }
    }

    private synchronized void resize(int moreSmallReaders) {
        smallReaders += moreSmallReaders;
        if (moreSmallReaders < 0) {
            anticipation = new IdleTimeout(ANTICIPATION);
        }
        line.resize(smallReaders > 0 ? cores / 2 : cores + (anticipation.isOver() ? TURNS_BEYOND_THE_CORES : 1));
    }

    int turns() {
        return line.capacity();
    }
}
