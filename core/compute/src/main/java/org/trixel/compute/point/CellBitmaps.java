package org.trixel.compute.point;

import java.util.Arrays;
import org.trixel.piece.Layer;

/**
 * Makes bitmaps of the cells of a swath's or curvilinear grid's patch, with one bit for each cell in order, as a
 * {@link Layer}'s own bitmaps have.
 */
final class CellBitmaps {
    private CellBitmaps() {}

    static long[] empty() {
        return new long[Layer.WORDS];
    }

    /** Sets the first cells, and clears the others. */
    static long[] fill(long[] cells, int count) {
        int full = count / Long.SIZE;
        Arrays.fill(cells, 0, full, -1);
        Arrays.fill(cells, full, Layer.WORDS, 0);
        if (full < Layer.WORDS) {
            cells[full] = (1L << count) - 1;
        }
        return cells;
    }
}
