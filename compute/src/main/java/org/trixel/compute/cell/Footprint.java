package org.trixel.compute.cell;

import java.util.Arrays;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.storage.piece.GridPatch;

/**
 * Which cells of its grid a {@link GridPatch} has. Patches of other times and other ingests mostly have the same, and
 * then share all that depends on position. A <i>row bitmap</i> has a word for each row, and a bit for each column.
 */
public final class Footprint {
    private final int firstRow;
    private final int firstColumn;
    private final long[] rows = new long[GridPatch.ROWS];

    public Footprint(GridPatch patch) {
        firstRow = patch.firstRow();
        firstColumn = patch.firstColumn();
        Arrays.setAll(rows, patch::rowMask);
    }

    /** A row bitmap, which the caller must not change. */
    public long[] rows() {
        return rows;
    }

    /** For each row of the rectangle. Rows beyond the grid's edge have no cells, and repeat its last. */
    public int[] latitudes(RectilinearGrid grid) {
        int[] latitudes = new int[GridPatch.ROWS];
        Arrays.setAll(latitudes, row -> grid.latitude(Math.min(firstRow + row, grid.rows() - 1)));
        return latitudes;
    }

    /** As {@link #latitudes}, for each column. */
    public int[] longitudes(RectilinearGrid grid) {
        int[] longitudes = new int[GridPatch.COLUMNS];
        Arrays.setAll(longitudes, column -> grid.longitude(Math.min(firstColumn + column, grid.columns() - 1)));
        return longitudes;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Footprint that
                && firstRow == that.firstRow
                && firstColumn == that.firstColumn
                && Arrays.equals(rows, that.rows);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * firstRow + firstColumn) + Arrays.hashCode(rows);
    }
}
