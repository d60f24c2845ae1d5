package org.trixel.piece;

import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Slots;

/**
 * A {@link Patch} of a {@link RectilinearGrid}: the cells that a tile has in one rectangle of {@link #ROWS} by
 * {@link #COLUMNS}, whose corner is a multiple of that size. It stores no positions, only a 64-bit mask of the cells in
 * each row. Cells are numbered row by row, and eastward within a row.
 */
public non-sealed interface GridPatch extends Patch {
    int ROWS = 32;
    int COLUMNS = Long.SIZE;

    int firstRow();

    int firstColumn();

    /** Bit {@code i} is set if the patch has the cell at {@code firstRow() + row} and {@code firstColumn() + i}. */
    long rowMask(int row);

    /** Every {@link #rowMask}, in an array that the caller must not change. */
    long[] rowMasks();

    /** The time of each step. Patches of one piece share this array if they can, and the caller must not change it. */
    long[] stepTimes();

    /** False only if no layer is stored as strips, which are slow to read by {@link #layer}. It reads nothing. */
    default boolean mayHaveStrips() {
        return false;
    }

    /** Those of {@link #rows}, for every layer. Known without reading any. */
    default Slots slots() {
        return Slots.of(stepCount());
    }

    /**
     * Reads a layer for a scan by rows, and verifies its checksum. The source is valid until the buffer's next use.
     *
     * @param steps a bit for each of the patch's steps that is wanted; -1 for all
     */
    default RowSource rows(int layer, int steps, RowBuffer buffer) {
        return buffer.encode(this, layer, steps);
    }
}
