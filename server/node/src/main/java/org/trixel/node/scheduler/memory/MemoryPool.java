package org.trixel.node.scheduler.memory;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.Optional;

/**
 * A non-blocking memory limit, for objects that are held while their holder waits for other nodes, such as plans and
 * relayed blocks. Unlike a {@link MemoryBudget} it has no queue, since two nodes could then wait for each other: a
 * request is granted or refused at once. Thread-safe.
 */
public final class MemoryPool {
    /**
     * An object this small is never refused. The number of calls bounds such objects, and large holders cannot shut out
     * ordinary jobs.
     */
    private static final int MAX_UNCOUNTED_BYTES = 32 << 10;

    private final long capacity;
    private final IdentityHashMap<Object, Integer> holders = new IdentityHashMap<>();
    private final ParentBudget.Child inParent;
    private final IdentityHashMap<Object, ParentBudget.Lease> leases = new IdentityHashMap<>();
    private long held;

    public interface Hold extends AutoCloseable {
        @Override
        void close();
    }

    public MemoryPool(long capacity, ParentBudget parent) {
        this(capacity, parent, ParentBudget.Role.HOLDER);
    }

    public MemoryPool(long capacity, ParentBudget parent, ParentBudget.Role role) {
        this.capacity = capacity;
        this.inParent = parent.newChild(role, capacity / 16);
    }

    /** A limit for objects that another pool holds too, so that they are not counted twice by its parent. */
    public static MemoryPool newQuota(long bytes) {
        return new MemoryPool(bytes, new ParentBudget(Long.MAX_VALUE, () -> 0));
    }

    public long capacity() {
        return capacity;
    }

    /** Empty if there is no room now. An object is counted once, however many hold it, so its size must not change. */
    public Optional<Hold> tryHold(Object object, long bytes) {
        if (bytes <= MAX_UNCOUNTED_BYTES) {
            return Optional.of(() -> {});
        }
        return take(object, bytes) ? Optional.of(() -> giveBack(object, bytes)) : Optional.empty();
    }

    private synchronized boolean take(Object object, long bytes) {
        if (!holders.containsKey(object)) {
            ParentBudget.Lease lease = inParent.newLease();
            if (held + bytes > capacity || !lease.tryGrow(bytes)) {
                return false;
            }
            leases.put(object, lease);
            held += bytes;
        }
        holders.merge(object, 1, Integer::sum);
        return true;
    }

    private synchronized void giveBack(Object object, long bytes) {
        if (holders.merge(object, -1, Integer::sum) == 0) {
            holders.remove(object);
            requireNonNull(leases.remove(object)).close();
            held -= bytes;
        }
    }
}
