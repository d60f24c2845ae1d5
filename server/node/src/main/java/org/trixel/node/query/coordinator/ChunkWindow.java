package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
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

    private final IntSupplier size;
    private final Semaphore left = new Semaphore(0);
    private int underWay;

    ChunkWindow(IntSupplier size) {
        this.size = size;
    }

    /** @param calls how many share the job's chunks */
    static int sizeFor(int siteCores, int largeJobs, int calls) {
        return largeJobs < SiteOffload.BUSY
                ? Integer.MAX_VALUE
                : Math.ceilDiv(Math.max(MIN_CHUNKS, Math.ceilDiv(siteCores, largeJobs)), calls);
    }

    void enter() {
        underWay -= left.drainPermits();
        while (underWay >= size.getAsInt()) {
            underWay -= InterruptibleWaits.tryAcquire(left, CHECK_INTERVAL) ? 1 : 0;
        }
        underWay++;
    }

    void leave() {
        left.release();
    }
}
