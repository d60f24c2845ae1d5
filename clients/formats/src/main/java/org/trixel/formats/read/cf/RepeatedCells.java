package org.trixel.formats.read.cf;

import java.util.Arrays;

/**
 * The cells of a curvilinear grid that are dropped, because they only repeat others' positions and values.
 *
 * @param others the row-major indices of those outside the edges, rising
 */
record RepeatedCells(RepeatedEdges edges, long[] others) {
    static final RepeatedCells NONE = new RepeatedCells(RepeatedEdges.NONE, new long[0]);

    boolean isEmpty() {
        return edges.lines().isEmpty() && others.length == 0;
    }

    /** @param cell its row-major index */
    boolean hold(long cell, int columns) {
        return edges.hold(cell, columns) || Arrays.binarySearch(others, cell) >= 0;
    }
}
