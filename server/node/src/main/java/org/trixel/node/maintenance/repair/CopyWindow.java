package org.trixel.node.maintenance.repair;

import java.util.LongSummaryStatistics;
import org.trixel.protocol.rpc.NodeConnection;

/**
 * The flow-control window of one {@code Copy} call, by which {@link PieceFetcher} bounds the memory that incoming
 * pieces take.
 *
 * @param repliesAhead how many replies may have arrived and not yet been handled
 * @param heapBytes the memory to reserve before the call
 */
record CopyWindow(int repliesAhead, long heapBytes) {
    static final int BYTES_PER_SYNC = 4 << 20;

    /** A sender outruns a receiver that syncs, so the window is usually full. */
    private static final long MAX_BYTES_AHEAD = 8 << 20;

    /** Reserves for the messages in the window, one of them again as an array, and the pieces that await a sync. */
    static CopyWindow of(LongSummaryStatistics maxSizes) {
        long largest = maxSizes.getMax();
        int ahead = Math.clamp(MAX_BYTES_AHEAD / Math.max(1, largest), 1, NodeConnection.REPLIES_AHEAD);
        return new CopyWindow(
                ahead,
                Math.min(maxSizes.getSum(), ahead * largest) + largest + Math.min(maxSizes.getSum(), BYTES_PER_SYNC));
    }
}
