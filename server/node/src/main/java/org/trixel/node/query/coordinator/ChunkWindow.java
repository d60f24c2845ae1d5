package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.trixel.node.scheduler.JobShare;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A congestion window for one call's chunks. A lone job needs many under way to fill its site. If every job of a busy
 * site kept as many, a thousand scans would wait at each of its slower nodes, and each would cost memory, threads and a
 * message every second. So the jobs divide among them one chunk for each core. One thread enters, and any may leave.
 */
final class ChunkWindow {

    /** One is scanned while the other is sent. */
    private static final int MIN_CHUNKS = 2;

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private static final Duration MAX_WAIT_FOR_WARMTH = Duration.ofMinutes(1);

    private final IntSupplier size;
    private final Semaphore left = new Semaphore(0);
    private int underWay;

    /** Held jobs all begin at once, before any is counted, so a window that was closed opens only as its chunks end. */
    private long slowStart = Integer.MAX_VALUE;

    ChunkWindow(IntSupplier size) {
        this.size = size;
    }

    /** @param calls how many share the job's chunks */
    static int sizeFor(int siteCores, int largeJobs, int calls) {
        return largeJobs < SiteChooser.BUSY
                ? Integer.MAX_VALUE
                : Math.ceilDiv(Math.max(MIN_CHUNKS, Math.ceilDiv(siteCores, largeJobs)), calls);
    }

    /**
     * A large job begins no chunk while its site is cold. It would run many times slower, and keep the site from warming up
     * and from serving small jobs. The wait counts as the job's progress.
     */
    static IntSupplier closedWhile(BooleanSupplier isSiteCold, JobShare job, IntSupplier size) {
        IdleTimeout patience = new IdleTimeout(MAX_WAIT_FOR_WARMTH);
        return () -> {
            if (job.isSmall() || patience.isOver() || !isSiteCold.getAsBoolean()) {
                return size.getAsInt();
            }
            job.advanced();
            return 0;
        };
    }

    void enter() {
        ended(left.drainPermits());
        while (underWay >= limit()) {
            ended(InterruptibleWaits.tryAcquire(left, CHECK_INTERVAL) ? 1 : 0);
        }
        underWay++;
    }

    private long limit() {
        int now = size.getAsInt();
        if (now == 0) {
            slowStart = 1;
        }
        return Math.min(now, slowStart);
    }

    private void ended(int chunks) {
        underWay -= chunks;
        slowStart += chunks;
    }

    void leave() {
        left.release();
    }
}
