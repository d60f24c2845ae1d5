package org.trixel.compute.stencil;

import java.util.Arrays;
import org.trixel.piece.GridPatch;

/**
 * The partners that one row of a driving rectangle has in one row of the partner's grid: for each driving column, a run of
 * the partner's columns, which may be empty. Those columns count on round the globe, so they may be negative or past the last.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record StencilLine(int row, int partnerRow, int[] from, int[] to) {
    /** A stencil with more is left to the general path. */
    public static final int MAX_LINES = 4096;

    /** A canvas takes in the empty runs too, so they are put at a column that is near the others. */
    static StencilLine empty(int row, int partnerRow, int near) {
        int[] columns = new int[GridPatch.COLUMNS];
        Arrays.fill(columns, near);
        return new StencilLine(row, partnerRow, columns, columns.clone());
    }

    void set(int column, int first, int end) {
        from[column] = first;
        to[column] = end;
    }

    int length(int column) {
        return to[column] - from[column];
    }
}
