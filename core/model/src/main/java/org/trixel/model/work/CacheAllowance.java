package org.trixel.model.work;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One task's share of a node's pool of memory for optional caches. Unlike a charge to its {@link MemoryAccount}, a
 * request that finds no room neither waits nor fails: the task caches less, and takes longer. Thread-safe.
 */
public final class CacheAllowance implements AutoCloseable {
    private final AtomicLong freeBytes;
    private long takenBytes;
    private boolean isClosed;

    /** @param freeBytes of the pool, which all its tasks share */
    public CacheAllowance(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    public synchronized boolean tryTake(long bytes) {
        // A task that was cancelled may run on for a moment, and nobody would give back what it took then.
        if (isClosed || freeBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) < bytes) {
            return false;
        }
        takenBytes += bytes;
        return true;
    }

    /** For when the task has dropped its caches. */
    public synchronized void giveBack() {
        freeBytes.addAndGet(takenBytes);
        takenBytes = 0;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        giveBack();
    }
}
