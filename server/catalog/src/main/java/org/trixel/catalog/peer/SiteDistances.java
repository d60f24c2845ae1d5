package org.trixel.catalog.peer;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A voter's round trips to the other sites, by which the leader is placed. Each is the least of some minutes' samples,
 * so that neither a handshake nor a busy machine or link counts. Thread-safe.
 */
public final class SiteDistances {
    private static final int MIN_SAMPLES = 5;
    private static final int MAX_SAMPLES = 40;

    private final Map<String, Queue<Duration>> samples = new HashMap<>();

    synchronized void add(String site, Duration roundTrip) {
        samples.computeIfAbsent(site, _ -> EvictingQueue.create(MAX_SAMPLES)).add(roundTrip);
    }

    /** In microseconds, for the sites that have enough samples. */
    public synchronized Map<String, Long> bySite() {
        Map<String, Long> least = new HashMap<>();
        samples.forEach((site, times) -> {
            if (times.size() >= MIN_SAMPLES) {
                least.put(site, TimeUnit.MICROSECONDS.convert(Collections.min(times)));
            }
        });
        return least;
    }
}
