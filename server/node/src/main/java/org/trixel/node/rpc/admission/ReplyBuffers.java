package org.trixel.node.rpc.admission;

import org.trixel.node.rpc.admission.RequestPool.Reservation;
import org.trixel.node.scheduler.FairSemaphore;

/**
 * A memory budget for the replies to clients that are being serialised, or wait for their socket's thread. After that
 * they count against their {@link InboundConnection}. A reservation is never held while a client is waited for, so the
 * queue always moves. A reply that is larger than the whole budget has it to itself. Thread-safe.
 */
final class ReplyBuffers {
    private static final int UNIT_BYTES = 1 << 10;

    private final FairSemaphore queue;

    ReplyBuffers(long bytes) {
        queue = new FairSemaphore(Math.clamp(bytes / UNIT_BYTES, 1, Integer.MAX_VALUE / 2));
    }

    /** Waits until there is room, or the thread is interrupted. */
    Reservation reserve(String caller, int bytes) {
        if (bytes < RequestLimits.MIN_COUNTED_BYTES) {
            return Reservation.NONE;
        }
        FairSemaphore.Ticket ticket = queue.join(caller, Math.min(bytes / UNIT_BYTES, queue.capacity()));
        try {
            ticket.await();
            return ticket::close;
        } catch (RuntimeException e) {
            ticket.close();
            throw e;
        }
    }
}
