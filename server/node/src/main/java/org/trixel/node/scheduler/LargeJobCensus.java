package org.trixel.node.scheduler;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how many large jobs a site is working on, from the turns that they take at one node. A fast node's queue is
 * short even when its site is full, but each job still comes by now and then. So a job counts, after its latest turn, for
 * as long again as it has been seen. Jobs that merely follow each other then do not add up. Not thread-safe.
 */
final class LargeJobCensus {
    private static final long MAX_ABSENCE_NANOS = Duration.ofSeconds(5).toNanos();

    /** A job that has been away for longer is new. */
    private static final long MEMORY_NANOS = 3 * MAX_ABSENCE_NANOS;

    private record Seen(long first, long last) {}

    private final Map<JobShare, Seen> jobs = new HashMap<>();

    void note(JobShare job, long now) {
        Seen before = jobs.get(job);
        if (before == null) {
            jobs.values().removeIf(seen -> now - seen.last > MEMORY_NANOS);
        }
        jobs.put(job, new Seen(before == null ? now : before.first, now));
    }

    int count(long now) {
        return (int) jobs.values().stream()
                .filter(seen -> now - seen.last < Math.min(MAX_ABSENCE_NANOS, seen.last - seen.first))
                .count();
    }
}
