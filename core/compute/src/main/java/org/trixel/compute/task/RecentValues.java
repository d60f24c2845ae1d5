package org.trixel.compute.task;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A least-recently-used cache, bounded by the total weight of its entries. It serves one thread, so it needs none of a
 * shared cache's locks.
 */
public final class RecentValues<K, V> {
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final long limit;
    private final ToLongBiFunction<K, V> weigher;
    private final ToLongFunction<V> sizer;
    private long weight;
    private long bytes;
    private long bytesCharged;

    /** An entry's weight must not change. */
    public RecentValues(long limit, ToLongBiFunction<K, V> weigher) {
        this(limit, weigher, _ -> 0);
    }

    /** For a join, during one tile. The most bytes that its values take at once are charged to the current account. */
    public RecentValues(long limit, ToLongBiFunction<K, V> weigher, ToLongFunction<V> sizer) {
        this.limit = limit;
        this.weigher = weigher;
        this.sizer = sizer;
    }

    /** A cache that is charged likewise, in which a value's weight is its size. */
    public static <K, V> RecentValues<K, V> ofBytes(long limit, ToLongFunction<V> sizer) {
        return new RecentValues<>(limit, (_, value) -> sizer.applyAsLong(value), sizer);
    }

    public void clear() {
        values.clear();
        weight = 0;
        bytes = 0;
    }

    public V get(K key, Function<K, V> compute) {
        V value = values.get(key);
        if (value == null) {
            value = compute.apply(key);
            weight += weigher.applyAsLong(key, value);
            while (weight > limit && !values.isEmpty()) {
                Map.Entry<K, V> eldest = values.pollFirstEntry();
                weight -= weigher.applyAsLong(eldest.getKey(), eldest.getValue());
                bytes -= sizer.applyAsLong(eldest.getValue());
            }
            values.put(key, value);
            bytes += sizer.applyAsLong(value);
            if (bytes > bytesCharged) {
                MemoryAccount.current().add(MemoryUse.PARTNERS, bytes - bytesCharged);
                bytesCharged = bytes;
            }
        }
        return value;
    }
}
