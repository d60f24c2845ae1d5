package org.trixel.node.maintenance.gc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.trixel.disk.PieceStore;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Limits the share of time spent on reclaiming disk space. Reclaiming rewrites a segment file without its removed
 * pieces, and doing so thoroughly each time would copy thousands of small pieces whenever a split frees four. So a
 * thorough pass is followed by a rest thirty times as long, up to 30 seconds. Segments that are largely dead never
 * wait. Not thread-safe.
 */
final class ReclaimDutyCycle {
    private static final int REST_TO_WORK_RATIO = 30;
    private static final Duration MAX_REST = Duration.ofSeconds(30);

    private final PieceStore store;
    private IdleTimeout rest = new IdleTimeout(Duration.ZERO);

    ReclaimDutyCycle(PieceStore store) {
        this.store = store;
    }

    void reclaim() {
        if (rest.isOver()) {
            Stopwatch work = new Stopwatch();
            store.reclaimSpace();
            rest = new IdleTimeout(Comparators.min(MAX_REST, work.elapsed().multipliedBy(REST_TO_WORK_RATIO)));
        } else {
            store.reclaimSpaceIfWasteful();
        }
    }
}
