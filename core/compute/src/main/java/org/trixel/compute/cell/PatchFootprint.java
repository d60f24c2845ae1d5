package org.trixel.compute.cell;

import java.util.Arrays;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The set of its grid's cells that a {@link GridPatch} has, as a cache key. Patches of other times and other ingests
 * mostly have the same footprint, and then share everything that depends on position alone.
 *
 * @param rows a row bitmap, which nobody may change
 */
public record PatchFootprint(int firstRow, int firstColumn, long[] rows) {

    public PatchFootprint(GridPatch patch) {
        this(patch.firstRow(), patch.firstColumn(), patch.rowMasks());
    }

    public int cellCount() {
        return RowBitmaps.count(rows);
    }

    /** Of each row of its rectangle. Rows beyond the grid's edge repeat its last. */
    public int[] latitudesIn(RectilinearGrid grid) {
        int[] latitudes = new int[GridPatch.ROWS];
        Arrays.setAll(latitudes, row -> grid.latitude(Math.min(firstRow + row, grid.rows() - 1)));
        return latitudes;
    }

    /** Likewise. */
    public int[] longitudesIn(RectilinearGrid grid) {
        int[] longitudes = new int[GridPatch.COLUMNS];
        Arrays.setAll(longitudes, column -> grid.longitude(Math.min(firstColumn + column, grid.columns() - 1)));
        return longitudes;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PatchFootprint that
                && firstRow == that.firstRow
                && firstColumn == that.firstColumn
                && Arrays.equals(rows, that.rows);
    }

    /** Few footprints share a rectangle. */
    @Override
    public int hashCode() {
        return 31 * (firstRow / GridPatch.ROWS) + firstColumn / GridPatch.COLUMNS;
    }
}
