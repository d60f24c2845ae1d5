package org.trixel.compute.cell;

import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * Decodes selected cells of one block of a {@link PartnerGrid}, without decoding the rest. It holds scratch arrays, so
 * it serves one thread.
 */
final class CellPicker {
    private final double[] block = new double[GridPatch.MAX_CELLS];
    private final double[] picked = new double[GridPatch.MAX_CELLS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] chosen = new long[GridPatch.ROWS];

    /** By place. Only the cells that were last picked have their values. */
    double[] block() {
        return block;
    }

    /** The cells must all be the layer's. */
    void pick(Layer layer, int step, long[] cells) {
        long[] missing = layer.missing(step);
        long[] nonZero = layer.nonZero(step);
        int count = RowBitmaps.intersect(cells, nonZero, chosen);
        layer.pick(step, chosen, places, picked, 0);
        for (int i = 0; i < count; i++) {
            block[places[i]] = picked[i];
        }
        if (count == RowBitmaps.count(cells)) {
            return;
        }
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long rest = cells[row] & ~nonZero[row]; rest != 0; rest &= rest - 1) {
                boolean isMissing = (missing[row] & rest & -rest) != 0;
                block[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(rest)] = isMissing ? Double.NaN : 0;
            }
        }
    }
}
