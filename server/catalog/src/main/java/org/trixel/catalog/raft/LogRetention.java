package org.trixel.catalog.raft;

import org.trixel.catalog.state.RecentEntries;

/**
 * How much of the log a node keeps. A node that is further behind than that copies a peer's whole state instead.
 *
 * @param entries how many entries lie between two purges, and how many are kept at least, unless they take more
 *     than {@link #bytes}. A write makes two entries, since Ratis also logs that it has committed.
 * @param segmentBytes the size of the log's files, which are purged whole
 */
public record LogRetention(int entries, int segmentBytes) {
    /** Some eight minutes at twenty jobs a second. */
    public static final LogRetention DEFAULT = new LogRetention(20_000, 4 << 20);

    /** The limit in bytes that corresponds to {@link #entries}. */
    long bytes() {
        return entries * RecentEntries.MAX_MEAN_BYTES;
    }
}
