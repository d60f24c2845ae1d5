package org.trixel.formats.read.cf;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Remembers a pure function's results, since the files of an archive ask the same questions of the same names. It
 * forgets them all when it is full. Thread-safe.
 */
final class Memo<K, V> {
    private static final int MAX_ENTRIES = 1 << 13;

    private final Map<K, V> known = new ConcurrentHashMap<>();
    private final Function<K, V> function;

    Memo(Function<K, V> function) {
        this.function = function;
    }

    V get(K key) {
        V value = known.get(key);
        if (value == null) {
            value = function.apply(key);
            if (known.size() >= MAX_ENTRIES) {
                known.clear();
            }
            known.put(key, value);
        }
        return value;
    }
}
