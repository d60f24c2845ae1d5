package org.trixel.node.query.scan;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.trixel.mesh.Trixel;

/**
 * Supports cooperative scans: it lists the trixels for which scans at this node have lately waited for the disk. The
 * {@link TileQueue} sends other scans to those trixels next, while the page cache still has their pieces, so that one
 * read serves them all. The list stays empty while the data fits in memory. Thread-safe.
 */
final class RecentDiskReads {
    private static final int MAX_TRIXELS = 256;
    private static final Duration STALE = Duration.ofSeconds(10);

    /** When each was noted, oldest first. */
    private final SequencedMap<Trixel, Long> nanosOf = new LinkedHashMap<>();

    private long lastNanos = System.nanoTime() - STALE.toNanos();

    synchronized void note(Trixel trixel) {
        // The order must hold even if the clock has not moved.
        lastNanos += Math.max(1, System.nanoTime() - lastNanos);
        nanosOf.putLast(trixel, lastNanos);
        if (nanosOf.size() > MAX_TRIXELS) {
            nanosOf.pollFirstEntry();
        }
    }

    synchronized Optional<Trixel> newestOf(Set<Trixel> wanted) {
        long newestNanos = System.nanoTime() - STALE.toNanos();
        if (wanted.size() < 2 || lastNanos - newestNanos <= 0) {
            return Optional.empty();
        }
        Trixel newest = null;
        for (Trixel trixel : wanted.size() < nanosOf.size() ? wanted : nanosOf.keySet()) {
            Long nanos = nanosOf.get(trixel);
            if (nanos != null && nanos - newestNanos > 0 && wanted.contains(trixel)) {
                newest = trixel;
                newestNanos = nanos;
            }
        }
        return Optional.ofNullable(newest);
    }
}
