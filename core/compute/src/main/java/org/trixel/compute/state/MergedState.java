package org.trixel.compute.state;

import org.trixel.compute.wire.WireReader;

/** A {@link GroupState} that a merger keeps too, and adds the scans' states to. One pass over the cells completes it. */
public interface MergedState {
    void grow(int capacity);

    /** Adds the states of as many groups as were written together. */
    void merge(int[] groupIndexes, WireReader in);
}
