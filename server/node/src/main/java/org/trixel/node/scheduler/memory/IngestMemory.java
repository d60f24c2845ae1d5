package org.trixel.node.scheduler.memory;

import java.time.Duration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.FairSemaphore;

/**
 * Admission control for streamed ingests, whose cells this node buffers and cuts into pieces. Each ingest reserves its
 * memory before its client sends a cell. Small ingests have a pool of their own, since a large one may hold its
 * reservation for an hour. So have the parts of bulk ingests, since one of those keeps every node of a site at work.
 * Thread-safe.
 */
public final class IngestMemory {
    private static final int UNIT_BYTES = 1 << 10;
    private static final long MIN_BYTES = 32 << 20;

    private final FairSemaphore small;
    private final FairSemaphore large;
    private final FairSemaphore parts;
    private final ParentBudget.Child inParent;

    public IngestMemory(long bytes, ParentBudget parent) {
        inParent = parent.newChild(ParentBudget.Role.HOLDER, bytes / 16);
        int units = (int) (Math.max(MIN_BYTES, bytes) / UNIT_BYTES);
        small = new FairSemaphore(units / 4);
        large = new FairSemaphore(units - small.capacity());
        parts = new FairSemaphore(large.capacity());
    }

    /** The most that one ingest can reserve. */
    public long maxBytes() {
        return (long) large.capacity() * UNIT_BYTES;
    }

    /** Fails with {@link ErrorCode#OVERLOADED} if there is no room in time. */
    public Reservation reserve(String user, long bytes, Duration wait) {
        return reserve(unitsOf(bytes) <= small.capacity() / 2 ? small : large, user, bytes, wait);
    }

    /** Likewise, for a part of a bulk ingest. */
    public Reservation reserveForPart(String user, long bytes, Duration wait) {
        return reserve(parts, user, bytes, wait);
    }

    private int unitsOf(long bytes) {
        return (int) (Math.min(bytes, maxBytes()) / UNIT_BYTES);
    }

    private Reservation reserve(FairSemaphore pool, String user, long bytes, Duration wait) {
        int units = unitsOf(bytes);
        Reservation reservation = new Reservation(pool, pool.join(user, units), inParent.newLease());
        try {
            if (!reservation.ticket.await(wait)) {
                throw new TrixelException(
                        ErrorCode.OVERLOADED,
                        "The nodes are busy with other ingests. Nothing was ingested. Try again later, allow a longer"
                                + " --timeout, or list more nodes in TRIXEL_URL.");
            }
            reservation.lease.growWithin((long) units * UNIT_BYTES, wait);
            return reservation;
        } catch (RuntimeException e) {
            reservation.close();
            throw e;
        }
    }

    public static final class Reservation implements AutoCloseable {
        private final FairSemaphore pool;
        private final FairSemaphore.Ticket ticket;
        private final ParentBudget.Lease lease;

        private Reservation(FairSemaphore pool, FairSemaphore.Ticket ticket, ParentBudget.Lease lease) {
            this.pool = pool;
            this.ticket = ticket;
            this.lease = lease;
        }

        /** Whether another ingest is waiting for this memory. */
        public boolean isContended() {
            return pool.waiting() > 0;
        }

        @Override
        public void close() {
            lease.close();
            ticket.close();
        }
    }
}
