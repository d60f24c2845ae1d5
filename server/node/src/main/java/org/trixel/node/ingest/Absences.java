package org.trixel.node.ingest;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Remembers since when nodes or sites have been out of reach. A patient sender waits for one that has only just fallen
 * silent, since it is more often busy than dead. So a dead one costs that wait once, and not for every parcel.
 * Thread-safe.
 */
final class Absences<T> {
    static final Duration POLL = Duration.ofMillis(200);

    private final Map<T, Stopwatch> since = new ConcurrentHashMap<>();

    /**
     * Notes an absence, and returns whether it is still worth waiting out.
     *
     * @param sinceNoticed counts if the absence is new
     */
    boolean isBrief(T absent, Stopwatch sinceNoticed, Duration patience) {
        return since.computeIfAbsent(absent, _ -> sinceNoticed).elapsed().compareTo(patience) < 0
                && sinceNoticed.elapsed().compareTo(patience) < 0;
    }

    void ended(T back) {
        since.remove(back);
    }
}
