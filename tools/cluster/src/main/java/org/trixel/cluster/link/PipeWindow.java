package org.trixel.cluster.link;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Backpressure for one {@link EmulatedPipe}. Like a TCP window, it soon stops the sender if the receiver stops reading.
 * All windows draw on one pool of memory, and none may hold more than the pool has left, as in a switch's shared
 * buffer. So stalled connections, however many, neither exhaust the heap nor stop the others. Thread-safe.
 */
final class PipeWindow {
    private static final int MAX_BYTES = 8 << 20;

    /** A packet's objects, which outweigh a small one. */
    private static final int BYTES_PER_PACKET = 80;

    private final AtomicLong freeInPool;
    private long held;

    PipeWindow(AtomicLong freeInPool) {
        this.freeInPool = freeInPool;
    }

    /** Waits for room for a packet, and returns its length. An empty window always has room for the least. */
    synchronized int acquire(int leastLength, int mostLength) throws InterruptedException {
        while (held > 0 && room() < leastLength) {
            wait();
        }
        int length = Math.clamp(room(), leastLength, mostLength);
        hold(length + BYTES_PER_PACKET);
        return length;
    }

    synchronized void release(int length) {
        hold(-length - BYTES_PER_PACKET);
        notifyAll();
    }

    synchronized void releaseAll() {
        hold(-held);
    }

    private long room() {
        return Math.min(MAX_BYTES, freeInPool.get()) - held;
    }

    private void hold(long bytes) {
        held += bytes;
        freeInPool.addAndGet(-bytes);
    }
}
