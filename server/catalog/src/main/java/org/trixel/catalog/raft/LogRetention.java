package org.trixel.catalog.raft;

import org.trixel.catalog.state.RecentEntries;

/**
 * How much of the log is kept. A node that is further behind copies the state instead.
 *
 * @param entries between two checkpoints, and kept at least, unless they pass {@link #bytes}. A write makes two: Ratis logs that it has committed.
 * @param segmentBytes the log is purged by whole files of this size
 */
public record LogRetention(int entries, int segmentBytes) {
    /** Some eight minutes at twenty jobs a second. */
    public static final LogRetention DEFAULT = new LogRetention(20_000, 4 << 20);

    /** Likewise between two checkpoints, and kept at least. */
    long bytes() {
        return entries * RecentEntries.MAX_MEAN_BYTES;
    }
}
