package org.trixel.compute.match.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;

class ScanCacheTest {
    private static final long VALUE_BYTES = 1_000_000;

    private final AtomicLong pool = new AtomicLong(3 * VALUE_BYTES + VALUE_BYTES / 2);

    @Test
    void tasksShareOnePoolAndCacheLessWhenItIsEmpty() {
        try (CacheAllowance first = new CacheAllowance(pool);
                CacheAllowance second = new CacheAllowance(pool)) {
            assertThat(misses(first, "a", "b", "c", "a", "d", "a", "b")).containsExactly("a", "b", "c", "d", "b");
            assertThat(misses(second, "a", "a", "b", "a")).containsExactly("a", "b", "a");

            first.giveBack();
            assertThat(misses(second, "a", "b", "a")).containsExactly("a", "b");
        }
        assertThat(pool).hasValue(3 * VALUE_BYTES + VALUE_BYTES / 2);
    }

    /** Each value is its key, a constant, which the collector cannot clear. */
    private static List<String> misses(CacheAllowance allowance, String... keys) {
        List<String> missed = new ArrayList<>();
        ScanCache<String, String> scanCache = new ScanCache<>(64, _ -> VALUE_BYTES);
        new MemoryAccount(Long.MAX_VALUE, total -> total, allowance).run(() -> {
            for (String key : keys) {
                scanCache.get(key, _ -> {
                    missed.add(key);
                    return key;
                });
            }
        });
        return missed;
    }
}
