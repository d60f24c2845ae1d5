package org.trixel.client;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;

/**
 * How long a client's latest jobs waited for their first reply, from which it tells that a node is late. A client that has
 * run few jobs, as a command has, knows nothing of the kind. Thread-safe.
 */
final class ReplyTimes {
    static final int JOBS = 8;

    private final Queue<Duration> latest = EvictingQueue.create(JOBS);

    synchronized void add(Duration time) {
        latest.add(time);
    }

    synchronized Optional<Duration> longest() {
        return latest.size() < JOBS ? Optional.empty() : Optional.of(Collections.max(latest));
    }
}
