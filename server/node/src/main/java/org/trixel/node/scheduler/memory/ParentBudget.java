package org.trixel.node.scheduler.memory;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Bounds the sum of a node's memory pools, as Elasticsearch's parent circuit breaker does. Each pool is large enough
 * for the largest work of its kind, so together they exceed the heap. A pool has a small guaranteed minimum, and
 * borrows the rest from a half of the heap that all pools share with the catalog. The catalog never waits: it overdraws
 * that half, and scans then give their memory back. The other half is for the minimums, the caches and garbage.
 * Thread-safe.
 */
public final class ParentBudget {
    /** Some pools have a minimum size, and would not fit the shares of a smaller heap. The sum is not safe below it. */
    private static final long MIN_HEAP_BYTES = 768 << 20;

    private static final double SHARED_PART = 0.5;

    /** What holders leave of the shared part is enough for the largest scan. */
    private static final double HOLDERS_PART = 0.3;

    /** Tasks on several nodes may wait for each other's memory. Giving up ends that. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    public enum Role {
        /** Keeps its memory while it waits for a client or for workers, as a merge does. */
        HOLDER,
        /** Frees its memory by getting on with its work, as a scan does. */
        WORKER
    }

    private final long heapBytes;
    private final long maxBorrowed;
    private final long maxBorrowedByHolders;
    private final LongSupplier catalogBytes;
    private volatile long borrowed;
    private long borrowedByHolders;

    public ParentBudget(long heapBytes, LongSupplier catalogBytes) {
        this.heapBytes = heapBytes;
        this.maxBorrowed = (long) (SHARED_PART * Math.max(heapBytes, MIN_HEAP_BYTES));
        this.maxBorrowedByHolders = (long) (HOLDERS_PART * Math.max(heapBytes, MIN_HEAP_BYTES));
        this.catalogBytes = catalogBytes;
    }

    /** Tests state another size, to see what follows when memory is short, or when a job does exhaust the heap. */
    public static ParentBudget ofThisHeap(LongSupplier catalogBytes) {
        return new ParentBudget(
                Long.getLong("trixel.assumedHeapBytes", Runtime.getRuntime().maxMemory()), catalogBytes);
    }

    public long heapBytes() {
        return heapBytes;
    }

    public Child newChild(Role role, long guaranteedBytes) {
        return new Child(role, guaranteedBytes);
    }

    /** One pool's account with its parent. */
    public final class Child {
        private final Role role;
        private final long guaranteed;
        private volatile long held;

        private Child(Role role, long guaranteed) {
            this.role = role;
            this.guaranteed = guaranteed;
        }

        /** Returns a lease of no bytes, which can grow. */
        public Lease newLease() {
            return new Lease(this);
        }

        /** Whether the catalog needs memory that this pool has borrowed. It takes no lock. */
        boolean mustGiveWay() {
            return held > guaranteed && borrowed + catalogBytes.getAsLong() > maxBorrowed;
        }

        @SuppressWarnings(
                "NonAtomicVolatileUpdate") // Callers hold the parent's lock; only mustGiveWay reads without it.
        private boolean tryChange(long bytes) {
            long more = Math.max(0, held + bytes - guaranteed) - Math.max(0, held - guaranteed);
            long moreByHolders = role == Role.HOLDER ? more : 0;
            if (more > 0
                    && (borrowed + more + catalogBytes.getAsLong() > maxBorrowed
                            || borrowedByHolders + moreByHolders > maxBorrowedByHolders)) {
                return false;
            }
            held = held + bytes;
            borrowed = borrowed + more;
            borrowedByHolders += moreByHolders;
            return true;
        }
    }

    /** The bytes of one task or request. Closing gives them back, and may be repeated. */
    public final class Lease implements AutoCloseable {
        private final Child child;
        private long bytes;

        private Lease(Child child) {
            this.child = child;
        }

        public boolean tryGrow(long more) {
            synchronized (ParentBudget.this) {
                boolean hasRoom = child.tryChange(more);
                bytes += hasRoom ? more : 0;
                return hasRoom;
            }
        }

        /** @throws TrixelException {@code OVERLOADED} if there is no room in time */
        public void grow(long more) {
            growWithin(more, MAX_WAIT);
        }

        public void growWithin(long more, Duration wait) {
            IdleTimeout idleTimeout = new IdleTimeout(wait);
            while (!tryGrow(more)) {
                if (wait.isZero() || idleTimeout.isOver()) {
                    throw new TrixelException(
                            ErrorCode.OVERLOADED,
                            "Other jobs and ingests fill the node's memory. Try again later or at another node, run fewer"
                                    + " at once, or allow a longer --timeout.");
                }
                InterruptibleWaits.sleep(POLL_INTERVAL);
            }
        }

        @Override
        public void close() {
            synchronized (ParentBudget.this) {
                var _ = child.tryChange(-bytes);
                bytes = 0;
            }
        }
    }
}
