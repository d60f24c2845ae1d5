package org.trixel.http.zarr;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A cache in which requests for one key share a load. Each load runs on its caller's thread, with that caller's rights,
 * and may be interrupted. If it fails, the next in line makes its own. Thread-safe.
 */
final class SharedLoads<K, V> {
    private static final Duration IDLE_LIFE = Duration.ofMinutes(5);
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(500);

    private final LoadingCache<K, Semaphore> turns =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(1)));
    private final Cache<K, V> loaded;

    SharedLoads(long maxBytes, ToIntFunction<V> bytesOf) {
        // Least recently used: Caffeine's policy would turn away the newest chunks of a reader that goes through a
        // result.
        loaded = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .softValues()
                .expireAfterAccess(IDLE_LIFE)
                .maximumWeight(maxBytes)
                .<K, V>weigher((_, value) -> bytesOf.applyAsInt(value))
                .build();
    }

    /** @param check runs now and then while another's load is waited for, and may throw */
    V get(K key, Supplier<V> load, Runnable check) {
        Semaphore turn = turns.getUnchecked(key);
        while (!InterruptibleWaits.tryAcquire(turn, BETWEEN_CHECKS)) {
            check.run();
        }
        try {
            V value = loaded.getIfPresent(key);
            if (value == null) {
                value = load.get();
                loaded.put(key, value);
            }
            return value;
        } finally {
            turn.release();
        }
    }
}
