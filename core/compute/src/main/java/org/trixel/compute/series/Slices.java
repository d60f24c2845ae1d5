package org.trixel.compute.series;

import java.util.List;
import org.trixel.compute.eval.ExpressionProgram;

/**
 * As much of a {@link GroupMatrix} as an {@link ExpressionProgram} can take at once. The matrix has the first entry of each
 * slot, then the second of each that has two, and so on. The longest slots come first, so those leave no gaps.
 *
 * @param cells by entry
 * @param weights by entry; empty without {@code regrid}
 * @param isInOrder whether each entry has the cell of its own number
 */
record Slices(List<Slice> each, int[] cells, double[] weights, boolean isInOrder) {
    /** Consecutive entries, one for each of as many consecutive slots. */
    record Slice(int firstEntry, int firstSlot, int length) {}

    int entryCount() {
        return cells.length;
    }
}
