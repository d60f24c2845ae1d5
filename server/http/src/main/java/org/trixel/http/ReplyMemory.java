package org.trixel.http;

import org.trixel.node.scheduler.FairSemaphore;
import org.trixel.node.scheduler.memory.ParentBudget;

/**
 * Bounds the memory of the responses that are being made and sent. Users take turns at it, and it is never held while a
 * job is waited for. Thread-safe.
 */
final class ReplyMemory {
    private static final int UNIT_BYTES = 32 << 10;

    private final FairSemaphore line;
    private final ParentBudget.Child inParent;

    ReplyMemory(ParentBudget heap) {
        long bytes = heap.heapBytes() / 16;
        line = new FairSemaphore(Math.clamp(bytes / UNIT_BYTES, 1, Integer.MAX_VALUE / 2));
        inParent = heap.newChild(ParentBudget.Role.HOLDER, bytes / 4);
    }

    /** Work that needs less than a unit never waits. The number of calls bounds it. */
    void with(String user, long bytes, Runnable work) {
        int units = (int) Math.min(bytes / UNIT_BYTES, line.capacity());
        try (FairSemaphore.Ticket ticket = line.join(user, units);
                ParentBudget.Lease lease = inParent.newLease()) {
            ticket.await();
            lease.grow((long) units * UNIT_BYTES);
            work.run();
        }
    }
}
