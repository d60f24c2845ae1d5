package org.trixel.catalog.peer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Set;

/**
 * The nodes that have lately called this one while they waited for a bootstrap, with no entry and no pieces. The
 * bootstrap node must know that of nearly every member, and takes the voters' word rather than shake hands with a
 * thousand. Thread-safe.
 */
public final class BlankCallers {
    /** Several of a waiting node's polls. A disk that is restored meanwhile might as well be restored a moment later. */
    private static final Duration LATELY = Duration.ofSeconds(5);

    /** Above any federation's size. A node that is left out is asked itself. */
    private static final int MAX_NAMES = 1 << 14;

    private final Cache<String, Boolean> names = CacheBuilder.newBuilder()
            .maximumSize(MAX_NAMES)
            .expireAfterWrite(LATELY)
            .build();

    void note(String caller, boolean isBlank) {
        if (isBlank) {
            names.put(caller, true);
        } else {
            names.invalidate(caller);
        }
    }

    public Set<String> names() {
        return Set.copyOf(names.asMap().keySet());
    }
}
