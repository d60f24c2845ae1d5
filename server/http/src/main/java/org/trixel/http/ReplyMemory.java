package org.trixel.http;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import org.trixel.node.scheduler.FairSemaphore;
import org.trixel.node.scheduler.memory.ParentBudget;

/**
 * Bounds the memory of the responses that are being made and sent. Users take turns at it, and it is never held while a
 * job is waited for. Thread-safe.
 */
final class ReplyMemory {
    private static final int UNIT_BYTES = 32 << 10;

    private final FairSemaphore line;

    /** One user may take three quarters, so that readers who stall leave some for other users. */
    private final LoadingCache<String, FairSemaphore> byUser;

    private final ParentBudget.Child inParent;

    ReplyMemory(ParentBudget heap) {
        long bytes = heap.heapBytes() / 16;
        line = new FairSemaphore(Math.clamp(bytes / UNIT_BYTES, 1, Integer.MAX_VALUE / 2));
        byUser = CacheBuilder.newBuilder()
                .weakValues()
                .build(CacheLoader.from(() -> new FairSemaphore(line.capacity() * 3 / 4)));
        inParent = heap.newChild(ParentBudget.Role.HOLDER, bytes / 4);
    }

    /** Work that needs less than a unit never waits. The number of calls bounds it. */
    void with(String user, long bytes, Runnable work) {
        FairSemaphore own = byUser.getUnchecked(user);
        int units = (int) Math.min(bytes / UNIT_BYTES, own.capacity());
        try (FairSemaphore.Ticket ticket = own.join(user, units)) {
            ticket.await();
            withUnits(user, units, work);
        }
    }

    private void withUnits(String user, int units, Runnable work) {
        try (FairSemaphore.Ticket ticket = line.join(user, units);
                ParentBudget.Lease lease = inParent.newLease()) {
            ticket.await();
            lease.grow((long) units * UNIT_BYTES);
            work.run();
        }
    }
}
