package org.trixel.node.maintenance.repair;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** How fast the {@link Scrubber} reads: slowly, unless a pass would then take longer than {@link #LONGEST_PASS}. */
final class ScrubPace {
    /** With a day's rest, and time for the node to be down or busy, every piece is read within 30 days. */
    static final Duration LONGEST_PASS = Duration.ofDays(20);

    /** Under a percent of a slow core, since every block is decoded. */
    private static final long BYTES_PER_SECOND = 512 << 10;

    /** A small store is read faster, since its pass is soon over. */
    private static final long SMALL_STORE_BYTES = 1 << 30;

    private static final long SMALL_STORE_BYTES_PER_SECOND = 4 << 20;

    /** A seek is charged as this many bytes. */
    private static final long SEEK_BYTES = 4 << 10;

    private ScrubPace() {}

    /** The time that some pieces of so many bytes may take, their reading included, on a node that stores so many. */
    static Duration timeFor(long pieces, long bytes, long bytesStored) {
        long bytesPerSecond = bytesStored <= SMALL_STORE_BYTES ? SMALL_STORE_BYTES_PER_SECOND : BYTES_PER_SECOND;
        Duration slow = Duration.ofSeconds(pieces * SEEK_BYTES + bytes).dividedBy(bytesPerSecond);
        return bytes == 0
                ? slow
                : Comparators.min(slow, LONGEST_PASS.multipliedBy(bytes).dividedBy(Math.max(bytes, bytesStored)));
    }
}
