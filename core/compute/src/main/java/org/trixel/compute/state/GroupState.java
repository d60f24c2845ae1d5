package org.trixel.compute.state;

import org.trixel.compute.wire.WireWriter;

/**
 * The accumulators of one expression's values, for many groups, stored by column. A group is addressed by its <i>group
 * index</i>, a small number that {@link GroupTable} hands out. {@link Moments} and {@code QuantileCandidates} are the
 * two kinds. Not thread-safe.
 */
public interface GroupState {
    /** Values with this group index belong to no group. */
    int NO_GROUP = -1;

    /** Makes room for the group indexes below {@code capacity}. */
    void grow(int capacity);

    /** Adds {@code values[i]} to the group {@code groupIndexes[i]}. Skips those that are NaN. */
    void add(int[] groupIndexes, double[] values, int count);

    /** Adds a finite value at least once. */
    void addRepeated(int groupIndex, double value, long times);

    /** Sets the flag of each group that has a value. */
    void markFilled(boolean[] flags);

    /** Returns how many of the bytes that it wrote are cell values not yet reduced. */
    int write(int[] groupIndexes, WireWriter out);

    /** Forgets all values, which lie in the groups with indexes below {@code used}. Keeps its capacity. */
    void clear(int used);

    long bytesHeld();
}
