package org.trixel.node.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Limits the rate of this node's repair traffic to each other site. Jobs and ingests never wait here, but their bytes
 * are charged to the same budget, so repair gives way to them. Thread-safe.
 */
public final class RepairRateLimiter {
    /** Jobs and ingests slow repair down by at most this factor, so that it never stops. */
    private static final int MAX_SLOWDOWN = 4;

    private final DoubleSupplier bytesPerSecond;
    private final Stopwatch clock = new Stopwatch();
    private final Map<String, Link> links = new HashMap<>();

    private static final class Link {
        long freeAtNanos;
        long othersBytes;
        double nanosPerByte = 1;
    }

    /** @param bytesPerSecond this node's share of its site's budget, which changes as nodes come and go, and by command */
    public RepairRateLimiter(DoubleSupplier bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Charges the budget for bytes that a job or an ingest has sent. */
    public synchronized void recordForegroundBytes(String site, long bytes) {
        links.computeIfAbsent(site, _ -> new Link()).othersBytes += bytes;
    }

    /** The present rate. A wait that was given at another is to be stretched or shortened in proportion. */
    public double bytesPerSecond() {
        return bytesPerSecond.getAsDouble();
    }

    /** Reserves the link for repair's bytes, and says how long to wait before sending them. */
    public synchronized Duration reserve(String site, long bytes) {
        Link link = links.computeIfAbsent(site, _ -> new Link());
        long now = clock.elapsed().toNanos();
        double nanosPerByte = 1e9 / bytesPerSecond.getAsDouble();
        // What was reserved at another rate takes as long as it does at this one.
        long start = now + (long) (Math.max(0, link.freeAtNanos - now) * (nanosPerByte / link.nanosPerByte));
        link.nanosPerByte = nanosPerByte;
        link.freeAtNanos = start + (long) (Math.min(bytes + link.othersBytes, MAX_SLOWDOWN * bytes) * nanosPerByte);
        link.othersBytes = 0;
        return Duration.ofNanos(start - now);
    }
}
