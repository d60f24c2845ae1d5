package org.trixel.compute.stencil;

import org.trixel.piece.GridPatch;

/**
 * The partners that one row of a driving rectangle has in one row of the partner's grid: for each driving column, a run of
 * the partner's columns, which may be empty. Those columns count on round the globe, so they may be negative or past the last.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record StencilLine(int row, int partnerRow, int[] from, int[] to) {
    /** A stencil with more is left to the general path. */
    static final int MAX_LINES = 4096;

    static final int BYTES = 64 + 2 * Integer.BYTES * GridPatch.COLUMNS;

    StencilLine(int row, int partnerRow) {
        this(row, partnerRow, new int[GridPatch.COLUMNS], new int[GridPatch.COLUMNS]);
    }

    void set(int column, int first, int end) {
        from[column] = first;
        to[column] = end;
    }

    int length(int column) {
        return to[column] - from[column];
    }
}
