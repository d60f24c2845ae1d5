package org.trixel.protocol.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Caps the number of inbound connections of one class, such as those not yet authenticated. At the cap it evicts a
 * connection, since refusing new ones would let whoever came first lock out everyone else. The victim is from the
 * address that has the most: its oldest idle connection, or else its oldest. Thread-safe.
 */
public final class ConnectionLimit {
    /** All the sockets that a federation of 200 nodes may open to one of them at once. */
    private static final int MAX_ANONYMOUS = 1024;

    /** What the limit needs to know of a connection. No method may block. */
    public interface Evictable {
        InetAddress source();

        default boolean isIdle() {
            return true;
        }

        /** Begins to close it. Its owner calls {@link #remove} when it is closed. */
        void evict();
    }

    private final int max;
    private final Consumer<Boolean> setAccepting;
    private final Set<Evictable> oldestFirst = new LinkedHashSet<>();
    private final Multiset<InetAddress> sources = HashMultiset.create();
    private final Set<Evictable> closing = new HashSet<>();
    private boolean isAccepting = true;

    /**
     * @param setAccepting is told to stop when connections come faster than the evicted ones are closed, and later to
     *     go on. Newcomers wait in the kernel's queue meanwhile, which takes no file.
     */
    public ConnectionLimit(int max, Consumer<Boolean> setAccepting) {
        this.max = max;
        this.setAccepting = setAccepting;
    }

    /** For one port's connections that have not shown a token or a certificate yet. */
    public static ConnectionLimit forAnonymous(Consumer<Boolean> setAccepting) {
        return new ConnectionLimit((int) Math.min(MAX_ANONYMOUS, maxOpenFiles() / 16), setAccepting);
    }

    /** The limit on the file descriptors of this process. */
    public static long maxOpenFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }

    public synchronized int size() {
        return oldestFirst.size();
    }

    public void add(Evictable connection) {
        Evictable victim;
        synchronized (this) {
            victim = oldestFirst.size() < max ? null : victim();
            if (victim != null) {
                remove(victim);
                closing.add(victim);
                updateAccepting();
            }
            oldestFirst.add(connection);
            sources.add(connection.source());
        }
        if (victim != null) {
            victim.evict();
        }
    }

    /** For a connection that has closed, or belongs to another class now. May be repeated. */
    public synchronized void remove(Evictable connection) {
        closing.remove(connection);
        if (oldestFirst.remove(connection)) {
            sources.remove(connection.source());
        }
        updateAccepting();
    }

    private void updateAccepting() {
        boolean keepsUp = closing.size() <= max / 2;
        if (keepsUp != isAccepting) {
            isAccepting = keepsUp;
            setAccepting.accept(keepsUp);
        }
    }

    private Evictable victim() {
        int maxCount = sources.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElseThrow();
        List<Evictable> candidates = oldestFirst.stream()
                .filter(connection -> sources.count(connection.source()) == maxCount)
                .toList();
        return candidates.stream().filter(Evictable::isIdle).findFirst().orElse(candidates.getFirst());
    }
}
