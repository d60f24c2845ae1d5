package org.trixel.compute.state;

/** A {@link GroupState} that takes the values of two expressions together. */
public non-sealed interface PairState extends GroupState, MergedState {
    /** Adds the i-th pair to the group {@code groupIndexes[i]}. Skips those in which either is NaN. */
    void add(int[] groupIndexes, double[] firsts, double[] seconds, int count);
}
