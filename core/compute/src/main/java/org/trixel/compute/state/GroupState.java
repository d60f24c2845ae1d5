package org.trixel.compute.state;

import org.trixel.compute.wire.WireWriter;

/**
 * The accumulators behind an aggregate, for many groups, stored by column. A group is addressed by its <i>group
 * index</i>, a small number that {@link GroupTable} hands out. Each is a {@link ValueState} or a {@link PairState}. Not
 * thread-safe.
 */
public sealed interface GroupState permits ValueState, PairState {
    /** Values with this group index belong to no group. */
    int NO_GROUP = -1;

    /** Makes room for the group indexes below {@code capacity}. */
    void grow(int capacity);

    /** Sets the bit of each group that has a value. Their indexes are below {@code used}. */
    void markFilled(long[] bits, int used);

    /** Returns how many of the bytes that it wrote are cell values not yet reduced. */
    int write(int[] groupIndexes, WireWriter out);

    /** Forgets all values, which lie in the groups with indexes below {@code used}. Keeps its capacity. */
    void clear(int used);

    long bytesHeld();
}
