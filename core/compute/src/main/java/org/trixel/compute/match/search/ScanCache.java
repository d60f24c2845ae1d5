package org.trixel.compute.match.search;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.YieldPoint;

/**
 * A least-recently-used cache of search indexes and totals, for the scan of one tile. It grows up to its own limit
 * while the task's {@link CacheAllowance} has room, and always keeps its newest value. Values are held by soft
 * references. Used by one thread at a time.
 */
public final class ScanCache<K, V> {
    private static final int ENTRY_BYTES = 200;

    private record Entry<V>(SoftReference<V> value, long bytes) {}

    private final SequencedMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final long maxBytes;
    private final ToLongFunction<V> bytesOf;
    private long heldBytes;
    private long allowedBytes;

    public ScanCache(int mebibytes, ToLongFunction<V> bytesOf) {
        this.maxBytes = (long) mebibytes << 20;
        this.bytesOf = bytesOf;
    }

    /** {@code make} may use this cache too. All long work passes here, so this is where it pauses, or is cancelled. */
    public V get(K key, Function<K, V> make) {
        YieldPoint.offer();
        Entry<V> entry = entries.get(key);
        V value = entry == null ? null : entry.value().get();
        if (value == null) {
            value = make.apply(key);
            put(key, value);
        }
        return value;
    }

    private void put(K key, V value) {
        Entry<V> entry = new Entry<>(new SoftReference<>(value), ENTRY_BYTES + bytesOf.applyAsLong(value));
        Entry<V> cleared = entries.put(key, entry);
        heldBytes += entry.bytes() - (cleared == null ? 0 : cleared.bytes());
        long wanted = Math.min(heldBytes, maxBytes) - allowedBytes;
        if (wanted > 0 && MemoryAccount.current().caches().tryTake(wanted)) {
            allowedBytes += wanted;
        }
        while (heldBytes > allowedBytes && entries.size() > 1) {
            heldBytes -= entries.pollFirstEntry().getValue().bytes();
        }
    }
}
