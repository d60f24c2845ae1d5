package org.trixel.compute.state;

import org.trixel.compute.wire.WireWriter;

/**
 * What a scan remembers of one expression's values, for each of some groups. A group is known here by its <i>slot</i>,
 * a small number that {@link GroupTable} hands out. Values that are NaN, or whose slot is {@link #NO_SLOT}, are skipped.
 */
public interface GroupState {
    int NO_SLOT = -1;

    /** Makes room for the slots below {@code capacity}. */
    void grow(int capacity);

    void add(int[] slots, double[] values, int count);

    /** Adds each value as often as {@code times} says, which is at least once. */
    void addRepeated(int[] slots, double[] values, long[] times, int count);

    boolean isEmpty(int slot);

    /** Returns how many of the bytes that it wrote are cell values not yet reduced. */
    int write(int slot, WireWriter out);

    /** Forgets all values, and all slots. */
    void clear();

    long bytesHeld();
}
