package org.trixel.compute.series;

import org.trixel.compute.eval.ExpressionProgram;

/**
 * As much of a {@link GroupMatrix} as an {@link ExpressionProgram} can take at once. A <i>slice</i> is {@link #WIDTH}
 * slots. Its entries are the first of each slot, then the second of each, and so on, padded to the length of its first
 * slot, which is the longest.
 *
 * @param lengths for all the matrix's slots, how many entries are no padding
 * @param cells by entry
 * @param weights by entry; empty without {@code regrid}
 * @param isInOrder whether each entry but the padding has the cell of its own number
 */
record Slices(int firstSlot, int endSlot, double[] lengths, int[] cells, double[] weights, boolean isInOrder) {
    /** The doubles in the widest vector. */
    static final int WIDTH = 8;

    int entryCount() {
        return cells.length;
    }
}
