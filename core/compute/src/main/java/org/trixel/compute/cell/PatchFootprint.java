package org.trixel.compute.cell;

import java.util.Arrays;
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
