package org.trixel.compute.cell;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;

/** Keeps the most recently used values, up to a total weight. For one thread, so it needs none of a shared cache's locks. */
public final class RecentValues<K, V> {
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final long limit;
    private final ToLongBiFunction<K, V> weigher;
    private long weight;

    /** An entry's weight must not change. */
    public RecentValues(long limit, ToLongBiFunction<K, V> weigher) {
        this.limit = limit;
        this.weigher = weigher;
    }

    public void clear() {
        values.clear();
        weight = 0;
    }

    public V get(K key, Function<K, V> compute) {
        V value = values.get(key);
        if (value == null) {
            value = compute.apply(key);
            weight += weigher.applyAsLong(key, value);
            while (weight > limit && !values.isEmpty()) {
                Map.Entry<K, V> eldest = values.pollFirstEntry();
                weight -= weigher.applyAsLong(eldest.getKey(), eldest.getValue());
            }
            values.put(key, value);
        }
        return value;
    }
}
