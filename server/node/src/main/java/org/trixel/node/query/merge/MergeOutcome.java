package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.trixel.model.tile.Tile;

/** How a {@link MergeAttempt} ended. Whichever it is, the attempt has given back all its memory. */
sealed interface MergeOutcome {
    /**
     * Every block has been sent.
     *
     * @param sparseValues how many values those held, if the job groups by trixel
     */
    record Done(long cellsScanned, Map<String, Long> unmatched, BitSet occupiedRegions, long sparseValues)
            implements MergeOutcome {}

    /** A chunk by trixel has proved to have too many groups, so it must be computed in halves. */
    record TooLarge() implements MergeOutcome {}

    /** Compaction has changed the chunk's tiles since they were counted. */
    record Outdated() implements MergeOutcome {}

    /** Other jobs needed the memory. */
    record Preempted(MergeTurn next) implements MergeOutcome {}

    /**
     * No node gets on with some tiles.
     *
     * @param tiles those that had no answer, up to {@link #MAX_TILES} of them
     * @param fraction how much of the merge was done
     * @param waited how long the attempt had been without progress
     * @param cause what the job fails for, if it can wait no longer
     */
    record LacksTiles(List<Tile> tiles, double fraction, Duration waited, UnavailableTiles cause, MergeTurn next)
            implements MergeOutcome {
        /** Thousands of merges may be waiting, and their lists are in no budget. */
        static final int MAX_TILES = 256;
    }
}
