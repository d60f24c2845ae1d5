package org.trixel.node.rpc.admission;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.FairSemaphore;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * A memory budget for one class of requests in flight, such as parcels or job texts, shared fairly among their callers.
 * A request that is larger than the pool has it to itself. Thread-safe.
 */
public final class RequestPool {
    private static final int UNIT_BYTES = 1 << 10;

    /**
     * Longer than a client lets one request wait for copies or the catalog, so such waits are not taken for overload.
     */
    private static final Duration MAX_STANDSTILL = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Bytes that are reserved in the pool. Close it once. */
    public interface Reservation extends AutoCloseable {
        Reservation NONE = () -> {};

        @Override
        void close();
    }

    private final String contents;
    private final FairSemaphore queue;
    private final int maxWaiting;
    private final ParentBudget.Child inParent;
    private final int copies;

    /**
     * @param contents in words, for a refusal
     * @param copies of a request that are on the heap while it is handled, all of which the parent counts
     */
    RequestPool(String contents, long bytes, int maxWaiting, ParentBudget parent, ParentBudget.Role role, int copies) {
        this.contents = contents;
        this.queue = new FairSemaphore(Math.clamp(bytes / UNIT_BYTES, 1, Integer.MAX_VALUE / 2));
        this.maxWaiting = maxWaiting;
        this.inParent = parent.newChild(role, copies * bytes / 16);
        this.copies = copies;
    }

    /**
     * Waits for as long as the queue moves.
     *
     * @throws TrixelException {@code OVERLOADED} if the queue is full or stands still, or the parent stays full
     */
    public Reservation reserve(String caller, long bytes, BooleanSupplier isCancelled) {
        FairSemaphore.Ticket ticket = queue.join(caller, Math.clamp(bytes / UNIT_BYTES, 1, queue.capacity()));
        try {
            if (!ticket.await(Duration.ZERO)) {
                await(ticket, isCancelled);
            }
            ParentBudget.Lease lease = inParent.newLease();
            lease.growWithin(copies * bytes, maxWaiting == 0 ? Duration.ZERO : MAX_STANDSTILL);
            return () -> {
                lease.close();
                ticket.close();
            };
        } catch (RuntimeException e) {
            ticket.close();
            throw e;
        }
    }

    private void await(FairSemaphore.Ticket ticket, BooleanSupplier isCancelled) {
        if (maxWaiting == 0 || queue.waiting() > maxWaiting) {
            throw overloaded();
        }
        IdleTimeout idleTimeout = new IdleTimeout(MAX_STANDSTILL);
        while (!ticket.await(POLL_INTERVAL)) {
            if (isCancelled.getAsBoolean()) {
                throw new TrixelException(ErrorCode.CANCELLED, "The request was cancelled.");
            }
            if (idleTimeout.isOver() && queue.stillFor().compareTo(MAX_STANDSTILL) >= 0) {
                throw overloaded();
            }
        }
    }

    boolean keepsOthersWaiting(String caller) {
        return queue.waiting() > queue.waitingOf(caller);
    }

    private TrixelException overloaded() {
        return new TrixelException(
                ErrorCode.OVERLOADED,
                "The node has no memory for more %s just now. Try again later or at another node, or send fewer at once.",
                contents);
    }
}
