package org.trixel.compute.state;

/** A {@link GroupState} that takes the values of one expression. */
public non-sealed interface ValueState extends GroupState {
    /** Adds {@code values[i]} to the group {@code groupIndexes[i]}. Skips those that are NaN. */
    void add(int[] groupIndexes, double[] values, int count);

    /** Adds a finite value at least once. */
    void addRepeated(int groupIndex, double value, long times);
}
