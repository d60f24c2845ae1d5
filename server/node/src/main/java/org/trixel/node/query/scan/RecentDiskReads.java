package org.trixel.node.query.scan;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.trixel.mesh.Trixel;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Supports cooperative scans: it lists the trixels for which scans at this node have lately waited for the disk. The
 * {@link TileQueue} sends other scans to those trixels next, while the page cache still has their pieces, so that one
 * read serves them all. The list stays empty while the data fits in memory. Thread-safe.
 */
final class RecentDiskReads {
    private static final int MAX_TRIXELS = 256;
    private static final Duration STALE = Duration.ofSeconds(10);

    private final SequencedMap<Trixel, Stopwatch> newestFirst = new LinkedHashMap<>();

    synchronized void note(Trixel trixel) {
        newestFirst.putFirst(trixel, new Stopwatch());
        if (newestFirst.size() > MAX_TRIXELS) {
            newestFirst.pollLastEntry();
        }
    }

    synchronized Optional<Trixel> newest(Predicate<Trixel> wanted) {
        return newestFirst.entrySet().stream()
                .takeWhile(read -> read.getValue().elapsed().compareTo(STALE) < 0)
                .map(Map.Entry::getKey)
                .filter(wanted)
                .findFirst();
    }
}
