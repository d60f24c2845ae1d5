package org.trixel.compute.dense;

import java.util.Arrays;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * Makes a step's non-zero float32 numbers addressable by row and column, so that {@link CellStrips} can load them as
 * vectors. A cell's number is at its row's start plus its column, and the element of any other cell is undefined.
 * Usually each row's non-zero cells are one run, and then the numbers stay where they were unpacked.
 */
public final class PlacedFloats {
    /** Rows start before the first number, and end after the last. */
    private static final int MARGIN = GridPatch.COLUMNS;

    private static final int SPREAD = GridPatch.MAX_CELLS + 2 * MARGIN;

    /** By rank from {@link #MARGIN} on, and by place from {@link #SPREAD} on. */
    final float[] numbers = new float[SPREAD + GridPatch.MAX_CELLS + MARGIN];

    final int[] rowStarts = new int[GridPatch.ROWS];
    /** A copy of the step's non-zero bitmap. */
    final long[] cells = new long[GridPatch.ROWS];

    private boolean hasGaps;

    /** The step must {@link Layer#givesFloats give floats}. */
    void read(Layer layer, int step) {
        long[] nonZero = layer.nonZero(step);
        if (!Arrays.equals(nonZero, cells)) {
            System.arraycopy(nonZero, 0, cells, 0, cells.length);
            findRows();
        }
        layer.floats(step, numbers, MARGIN);
        if (hasGaps) {
            RankLoops.best().spread(numbers, MARGIN, cells, SPREAD);
        }
    }

    private void findRows() {
        long gaps = 0;
        for (int row = 0, rank = MARGIN; row < GridPatch.ROWS; row++) {
            rowStarts[row] = rank - Long.numberOfTrailingZeros(cells[row]);
            rank += Long.bitCount(cells[row]);
            gaps |= cells[row] & cells[row] + Long.lowestOneBit(cells[row]);
        }
        hasGaps = gaps != 0;
        for (int row = 0; hasGaps && row < GridPatch.ROWS; row++) {
            rowStarts[row] = SPREAD + row * GridPatch.COLUMNS;
        }
    }
}
