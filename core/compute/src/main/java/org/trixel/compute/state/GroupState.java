package org.trixel.compute.state;

import org.trixel.compute.wire.WireWriter;

/**
 * What a scan remembers of one expression's values, for each of some groups. A group is known here by its <i>slot</i>,
 * a small number that {@link GroupTable} hands out.
 */
public interface GroupState {
    /** Values with this slot belong nowhere. */
    int NO_GROUP = -1;

    /** Makes room for the slots below {@code capacity}. */
    void grow(int capacity);

    /** Adds each value to the slot at the same index. Skips those that are NaN. */
    void add(int[] groupIndexes, double[] values, int count);

    /** Adds a finite value at least once. */
    void addRepeated(int groupIndex, double value, long times);

    /** Sets the flag of each slot that has a value. */
    void markFilled(boolean[] flags);

    /** Returns how many of the bytes that it wrote are cell values not yet reduced. */
    int write(int[] groupIndexes, WireWriter out);

    /** Forgets all values, which lie in the slots below {@code used}. Keeps its capacity. */
    void clear(int used);

    long bytesHeld();
}
